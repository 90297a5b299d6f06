import { once } from "node:events";
import { createServer } from "node:http";
import { Client, memoryMarks } from "lanternway";

/** Serves on loopback, and does not keep the program running. */
export async function listen(server) {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `127.0.0.1:${server.address().port}`;
}

/** Starts a gateway that gives every caller the one record in its `signed`, and notes their paths in `asked`. */
export async function mockGateway() {
  const gateway = { signed: "", asked: [] };
  const server = createServer((request, response) => {
    gateway.asked.push(request.url);
    response.setHeader("Connection", "close");
    response.end(gateway.body ?? JSON.stringify({ settled: true, records: [{ signed: gateway.signed }] }));
  });
  gateway.url = `http://${await listen(server)}`;
  return gateway;
}

/** Returns a client whose clock stands at about the vectors' time. */
export function clientFor({ link, now }, gateways, marks = memoryMarks()) {
  return new Client({ link, gateways, marks, clockOffset: now - Date.now() });
}

export function lookUp(client, { find, peer, label }) {
  return find ? client.find(find) : label ? client.pointer(peer, label) : client.peer(peer);
}
