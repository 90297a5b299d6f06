// The node's HTTP API.

// ask returns the node's document, which is a problem if it has a type.
// It throws if the node does not answer.
export const ask = (path) => send(path, { signal: AbortSignal.timeout(30_000) });

// tell makes any request, however long it takes, and throws on a problem too. A body is a form or a document.
export async function tell(method, path, body) {
  const request = { method, body: body instanceof FormData ? body : JSON.stringify(body) };
  const reply = await send(path, request).catch(() => ({ type: "about:blank", detail: "the node does not answer" }));
  if (reply.type) throw Object.assign(new Error(reply.detail.replace(/^invalid request: /, "")), { hint: reply.hint });
  return reply;
}

async function send(path, request) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { ...request, headers });
  return response.json();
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
