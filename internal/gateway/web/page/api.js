// The node's HTTP API.

// ask returns the node's document, which is a problem if it has a type.
// It throws if the node does not answer within so many seconds.
export const ask = (path, seconds = 30) => send(path, { signal: AbortSignal.timeout(1000 * seconds) });

export const noAnswer = "the node does not answer";

// tell makes any request, and throws on a problem too. A body is a form, which may take any time, or a document.
export async function tell(method, path, body, seconds = 30) {
  const request = body instanceof FormData ? { body } : { body: JSON.stringify(body), signal: AbortSignal.timeout(1000 * seconds) };
  const reply = await send(path, { method, ...request }).catch((error) => {
    const mayHaveCome = error.name === "TimeoutError" && method !== "GET" && !path.endsWith("/progress");
    return { type: "about:blank", detail: mayHaveCome ? "the node has not answered in time, and may yet do it" : noAnswer };
  });
  if (reply.type) throw Object.assign(new Error(reply.detail.replace(/^invalid request: /, "")), { hint: reply.hint });
  return reply;
}

async function send(path, request) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { ...request, headers });
  return response.json();
}

// batchSize is how many keys one request may have.
export const batchSize = 1000;

export function* inParts(list, size) {
  for (let i = 0; i < list.length; i += size) yield list.slice(i, i + size);
}

// stateOf returns what the node says of some keys, by key. It leaves out those that the node does not know.
export async function stateOf(keys) {
  const known = new Map();
  for (const some of inParts(keys, batchSize)) {
    const { publications, queued } = await tell("POST", "v1/batch/progress", { keys: some });
    // A program's announce that has run out needs no withdrawal, and so none is ever saved.
    for (const p of publications) known.set(p.key, { ...p, ended: p.withdrawn && !p.saved && queued === 0 });
  }
  return known;
}

export const problemOf = (reply) => reply.type?.replace("urn:lanternway:problem:", "");

// The token is kept only for this tab, and is never a cookie: other sites' pages
// could make the browser send that.
export const useToken = (token) => sessionStorage.setItem("token", token);
export const hasToken = () => sessionStorage.getItem("token") !== null;

// Records expire by the node's clock, which need not be the browser's.
let ahead = 0;
export const setClock = (time) => (ahead = Date.parse(time) - Date.now());
export const secondsUntil = (time) => (Date.parse(time) - Date.now() - ahead) / 1000;
