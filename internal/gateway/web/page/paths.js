// The drawing of a lookup. This node is in the middle, each ring is one more hop,
// and each peer hangs from the one that named it.

import { count, el, hostPort, keepingPlace, number, short, show, sum, svg, wait } from "./show.js";

const radius = 180;
const hub = 21;
// A lookup of a crowded key asks more peers than could be told apart.
const maxSteps = 300;
const replayMS = 900;

const dot = (r) => `M${-r} 0a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0`;
const cross = "M-3.5 -3.5L3.5 3.5M3.5 -3.5L-3.5 3.5";
const diamond = "M0 -7L7 0L0 7L-7 0Z";

// The outcomes of a step, in the order of the legend.
const outcomes = {
  held: { shape: dot(5), words: "had the answer" },
  stale: { shape: dot(4.5), words: "had an older version" },
  routed: { shape: dot(3.5), words: "named peers near the key" },
  empty: { shape: dot(2), words: "had nothing" },
  waiting: { shape: dot(3.5), words: "not waited for" },
  silent: { shape: cross, words: "stayed silent" },
  refused: { shape: "M-4 0H4", words: "declined" },
  lied: { shape: diamond, words: "lied" },
  impostor: { shape: diamond, words: "had a false identity" },
};
// The API says "routed" both of a peer that gave a list and of a holder without a record.
const kindOf = (step) => (step.outcome === "routed" && !step.named ? "empty" : step.outcome);
const outcomeOf = (step) => outcomes[kindOf(step)] ?? { shape: dot(3.5), words: step.outcome };
const mark = (kind, { shape }) => svg(`path.mark.${kind}`, { d: shape });

const hint = "You are in the middle. The first ring is peers that you knew, and any further ring is those whom they named. Pick a peer for its story.";

export function showPaths(steps) {
  const { peers, rings } = layOut(steps.slice(0, maxSteps));
  const caption = el("figcaption", hint);
  const drawn = steps.length > 0;
  // These have listeners of their own, so they are replaced even if they look the same.
  keepingPlace(() => document.getElementById("paths").replaceChildren(...(drawn ? [draw(peers, rings, caption), legend(steps), caption] : [])));
  show("steps", drawn && table(peers, steps.length));
}

// layOut gives each step a place. The last peers of all branches are evenly
// spread round the circle, and any other lies amid those that it named.
function layOut(steps) {
  const self = { hop: 0, children: [] };
  const peers = [];
  for (const step of steps) {
    const parent = peers[step.by] ?? self;
    const peer = { ...step, parent, hop: parent.hop + 1, children: [] };
    parent.children.push(peer);
    peers.push(peer);
  }
  const hops = Math.max(...peers.map((p) => p.hop), 1);
  // The inner rings have the least room, so they lie further apart.
  const rings = Array.from({ length: hops }, (_, i) => radius * ((i + 1) / hops) ** 0.72);
  const leaves = peers.filter((p) => p.children.length === 0).length;
  let placed = 0;
  const place = (p) => {
    p.children.forEach(place);
    p.angle = p.children.length ? sum(p.children.map((c) => c.angle)) / p.children.length : (2 * Math.PI * placed++) / leaves;
    p.radius = rings[p.hop - 1];
    p.fruitful = p.outcome === "held" || p.children.some((c) => c.fruitful);
  };
  self.children.forEach(place);
  return { peers, rings };
}

const point = (angle, r) => `${(r * Math.sin(angle)).toFixed(1)} ${(-r * Math.cos(angle)).toFixed(1)}`;

function curve({ parent, angle, radius }) {
  if (parent.hop === 0) return `M${point(angle, hub + 4)}L${point(angle, radius)}`;
  const between = (parent.radius + radius) / 2;
  return `M${point(parent.angle, parent.radius)}C${point(parent.angle, between)} ${point(angle, between)} ${point(angle, radius)}`;
}

function draw(peers, rings, caption) {
  const lastAsked = Math.max(...peers.map((p) => p.asked_ms), 1);
  for (const p of peers) {
    p.link = svg("path.link", { d: curve(p) });
    p.link.classList.toggle("fruitful", p.fruitful);
    p.mark = svg("g.peer", { transform: `translate(${point(p.angle, p.radius)})` }, svg("circle.target", { r: 14 }), mark(kindOf(p), outcomeOf(p)));
    for (const part of [p.link, p.mark]) part.style.setProperty("--delay", `${(replayMS * p.asked_ms) / lastAsked}ms`);
  }
  const edge = radius + 12;
  const drawing = svg("svg",
    { viewBox: `${-edge} ${-edge} ${2 * edge} ${2 * edge}`, role: "img", "aria-label": "The lookup’s paths. The table of steps says the same." },
    svg("radialGradient", { id: "glow" }, [[0, 0.22], [0.45, 0.06], [1, 0]].map(([offset, opacity]) => svg("stop.glow", { offset, "stop-opacity": opacity }))),
    svg("circle", { r: radius, fill: "url(#glow)" }),
    rings.map((r) => svg("circle.ring", { r })),
    peers.map((p) => p.link),
    peers.map((p) => p.mark),
    svg("circle.self", { r: hub }),
    svg("image", { href: "page/lantern.svg", x: -14, y: -14, width: 28, height: 28 }));

  drawing.addEventListener("pointerover", (event) => trace(drawing, caption, peers.find((p) => p.mark.contains(event.target))));
  // A finger leaves as soon as it has tapped, and its choice should stay.
  drawing.addEventListener("pointerleave", (event) => event.pointerType === "mouse" && trace(drawing, caption));
  return drawing;
}

// trace picks out how the lookup came to a peer, or nobody, and tells its story.
function trace(drawing, caption, peer) {
  drawing.classList.toggle("tracing", Boolean(peer));
  for (const part of drawing.querySelectorAll(".traced")) part.classList.remove("traced");
  for (let p = peer; p?.parent; p = p.parent) [p.link, p.mark].forEach((part) => part.classList.add("traced"));
  caption.textContent = peer ? story(peer) : hint;
}

const namer = (p) => (p.parent.peer ? short(p.parent.peer) : "your own table");

function story(p) {
  const reply = p.took_ms ? `, in ${wait(p.took_ms)}` : "";
  return `${short(p.peer)} at ${hostPort(p.address)}: ${outcomeOf(p).words}${reply}. Path ${p.path + 1}, hop ${p.hop}, named by ${namer(p)}.`;
}

function legend(steps) {
  return el("ul.legend", Object.entries(outcomes).map(([kind, outcome]) => {
    const n = steps.filter((s) => kindOf(s) === kind).length;
    return n > 0 && el("li", svg("svg", { viewBox: "-9 -9 18 18", width: 18, height: 18, "aria-hidden": true }, mark(kind, outcome)), `${number(n)} ${outcome.words}`);
  }));
}

function table(peers, total) {
  const row = (tag, cells) => el("tr", cells.map((cell) => el(tag, cell)));
  const rows = peers.toSorted((a, b) => a.path - b.path).map((p) =>
    row("td", [p.path + 1, short(p.peer), hostPort(p.address), namer(p), wait(p.asked_ms), p.took_ms ? wait(p.took_ms) : "–", outcomeOf(p).words]));
  return el("details",
    el("summary", peers.length < total ? `The first ${peers.length} of ${count(total, "step")}` : "Every step"),
    el("div", el("table", row("th", ["Path", "Peer", "Address", "Named by", "Asked at", "Reply in", "What came of it"]), rows)));
}
