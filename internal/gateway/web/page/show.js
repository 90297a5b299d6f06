// How things are put on the page. Strings only ever become text, never markup.

// el makes an element from a name such as "p.small", with any attributes and
// children. Children that are false or missing are left out.
export const el = (name, ...rest) => make("http://www.w3.org/1999/xhtml", name, rest);
export const svg = (name, ...rest) => make("http://www.w3.org/2000/svg", name, rest);

function make(namespace, name, rest) {
  const [tag, ...classes] = name.split(".");
  const element = document.createElementNS(namespace, tag);
  if (classes.length) element.classList.add(...classes);
  for (const part of rest.flat(Infinity).filter(Boolean)) {
    if (part instanceof Node || typeof part !== "object") element.append(plain(part));
    else for (const [key, value] of Object.entries(part)) element.setAttribute(key, plain(value));
  }
  return element;
}

// plain blanks out the invisible characters with which a stranger could reorder text. It leaves those that words and
// emoji are spelt with: joiners, marks of direction, the soft hyphen and the tags of flags.
const invisible = /(?![\u00AD\u061C\u180E\u200C-\u200F\u{E0020}-\u{E007F}])[\p{Cc}\p{Cf}]/gu;
const plain = (part) => (typeof part === "string" ? part.replace(invisible, "\uFFFD") : part);

// show fills the element with that id. It leaves alone what has not changed,
// so that the user's selection, focus and place in a list outlast a refresh.
export const show = (id, ...children) => keepingPlace(() => fill(document.getElementById(id), el("div", ...children)));

// reactionTime is how long after the page has moved a click may still be meant for what was there before.
const reactionTime = 700;
let movedAt = -Infinity;

export const hasJustMoved = () => performance.now() - movedAt < reactionTime;

// keepingPlace makes a change, and scrolls so that the row under the pointer stays there.
export function keepingPlace(change) {
  const row = document.querySelector(".rows > li:hover");
  const before = row?.getBoundingClientRect().bottom;
  change();
  if (!row?.isConnected) return;
  const shift = () => row.getBoundingClientRect().bottom - before;
  if (Math.abs(shift()) >= 1) scrollBy({ top: shift(), behavior: "instant" });
  if (Math.abs(shift()) >= 2) movedAt = performance.now(); // The page cannot scroll that far.
}

function fill(parent, model) {
  const [old, fresh] = [[...parent.childNodes], [...model.childNodes]];
  for (const [i, child] of old.entries()) {
    if (i >= fresh.length) child.remove();
    else if (child.isEqualNode(fresh[i])) continue;
    else if (isList(child) && child.cloneNode().isEqualNode(fresh[i].cloneNode())) fill(child, fresh[i]);
    else child.replaceWith(fresh[i]);
  }
  parent.append(...fresh.slice(old.length));
}

const isList = (node) => ["UL", "LI"].includes(node.nodeName) || node.className === "faults";

export const fact = (name, value) => el("div", el("dt", name), el("dd", value));
export const figure = (value, words) => el("p.figure", el("strong", value), ` ${words}`);

export const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);
export const number = (n) => n.toLocaleString("en");
export const noun = (n, word) => (n === 1 ? word : `${word}s`);
export const count = (n, word) => `${number(n)} ${noun(n, word)}`;
export const sentence = (words) => `${words[0].toUpperCase()}${words.slice(1)}.`;
export const short = (key) => key.slice(0, 8);
export const wait = (ms) => (ms < 1000 ? `${Math.ceil(ms)}\u00a0ms` : `${(ms / 1000).toFixed(1)}\u00a0s`);

export function size(bytes) {
  let unit = 0;
  for (; bytes >= 999.5 && unit < 4; unit++) bytes /= 1000;
  return `${bytes.toFixed(unit > 0 && bytes < 10 ? 1 : 0)}\u00a0${["B", "kB", "MB", "GB", "TB"][unit]}`;
}

export function span(seconds) {
  const units = [[86400, "day"], [3600, "hour"], [60, "minute"]];
  const [length, unit] = units.find(([length]) => seconds >= 2 * length) ?? [1, "second"];
  return count(Math.max(Math.round(seconds / length), 0), unit);
}

// hostPort shortens the multiaddr of a UDP socket.
export function hostPort(multiaddr) {
  const [, family, host, , port] = multiaddr.split("/");
  if (!port) return host;
  return family === "ip6" ? `[${host}]:${port}` : `${host}:${port}`;
}
