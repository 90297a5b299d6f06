// The page that a gateway serves at its root. It shows only what the client has verified.
import { type Answer, Client, InvalidError, parseNetwork, type SignedRecord } from "../src/browser.js";

function byId<T extends HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

function element<Tag extends keyof HTMLElementTagNameMap>(tag: Tag, className: string, text: string) {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

const link = document.querySelector<HTMLMetaElement>("meta[name=lanternway-link]")?.content ?? "";
const network = parseNetwork(link);
// A page on https may call no gateway on http.
const others = network.gateways.filter((url) => location.protocol === "http:" || url.startsWith("https:"));
const here = new URL(".", location.href).href.slice(0, -1);
const client = new Client({ link, gateways: [...new Set([here, ...others])].slice(0, 8) });

const [input, list, more] = [byId<HTMLInputElement>("what"), byId("records"), byId<HTMLButtonElement>("more")];
let running = new AbortController();

function tell(verdict: string, detail = "", className = ""): void {
  Object.assign(byId("verdict"), { textContent: verdict, className });
  byId("detail").textContent = detail;
}

function rowOf(record: SignedRecord): HTMLElement {
  const row = document.createElement("li");
  for (const url of record.urls) {
    row.append(Object.assign(element("a", "address", url), { href: url, rel: "noreferrer nofollow" }));
  }
  const isWeb = (address: string) => record.urls.length > 0 && /\/https?(\/|$)/.test(address);
  row.append(...record.addresses.filter((a) => !isWeb(a)).map((a) => element("span", "address", a)));
  if (record.value !== undefined) {
    row.append(element("span", "value", record.value));
  } else if (record.addresses.length === 0) {
    row.append(element("span", "quiet", "No address"));
  }
  const until = record.expires.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
  const owner = element("span", "owner", `Signed by ${record.owner.slice(0, 16)}…, valid until ${until}`);
  row.append(Object.assign(owner, { title: record.owner }));
  return row;
}

function present(answer: Answer, what: string, isPointer: boolean): void {
  switch (answer.status) {
    case "not-found":
      tell(
        "Not found",
        isPointer ? "That peer has no live pointer with this label." : "Nobody offers this at the moment.",
      );
      break;
    case "unconfirmed": {
      list.append(...answer.unconfirmed.map(rowOf));
      const meaning = "These are signed and live, but there may be newer records or more.";
      if (list.childElementCount > 0) {
        tell("Unconfirmed", `${meaning} ${answer.detail}`, "unconfirmed");
      } else {
        tell("No answer", `That does not mean that nothing is there, so try again. ${answer.detail}`, "problem");
      }
      break;
    }
    case "found": {
      list.append(...answer.records.map(rowOf));
      const count = list.childElementCount;
      const providers = `${count} provider${count === 1 ? "" : "s"}${answer.next ? " so far" : ""}`;
      tell(isPointer ? "The pointer's value" : providers, "Your browser has checked each signature.");
      more.hidden = !answer.next;
      more.onclick = () => search(what, answer.next);
    }
  }
}

async function search(what: string, cursor = ""): Promise<void> {
  running.abort();
  running = new AbortController();
  const { signal } = running;
  more.hidden = true;
  if (cursor === "") {
    list.replaceChildren();
  }
  if (what === "") {
    tell("");
    return;
  }
  tell("Looking…");
  const [, owner, label] = /^([0-9a-f]{64})\/(.+)$/i.exec(what) ?? [];
  try {
    const answer = await (owner && label
      ? client.pointer(owner, label, { signal })
      : client.find(what, { signal, cursor }));
    signal.throwIfAborted();
    // 64 digits may be a file's hash or a version 2 torrent's, of which clients announce the first 40.
    if (answer.status === "not-found" && /^[0-9a-f]{64}$/i.test(what)) {
      return await search(what.slice(0, 40));
    }
    present(answer, what, owner !== undefined);
  } catch (error) {
    if (!signal.aborted) {
      const words = error instanceof Error ? error.message : String(error);
      const sentence = `${words.charAt(0).toUpperCase()}${words.slice(1)}.`;
      tell(error instanceof InvalidError ? "Nothing to look up" : "The lookup has failed", sentence, "problem");
    }
  }
}

/** The address keeps the search after its #, which browsers send to no server. */
function searchForFragment(): void {
  input.value = new URLSearchParams(`what=${location.hash.slice(1)}`).get("what") ?? "";
  void search(input.value);
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${encodeURIComponent(input.value.trim())}`);
  searchForFragment();
});
addEventListener("hashchange", searchForFragment);

byId("network").textContent = network.name;
byId("trust").textContent =
  client.gateways.length === 1
    ? "This page asks one gateway, which cannot forge a record, but could leave one out or show an older one. The page itself comes from that gateway."
    : `This page asks ${client.gateways.length} gateways, and shows the newest records if one of them is honest. The page itself comes from the first.`;
searchForFragment();
