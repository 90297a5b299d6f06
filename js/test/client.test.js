import assert from "node:assert/strict";
import { appendFileSync, mkdtempSync, readdirSync, readFileSync, rmSync, statSync } from "node:fs";
import { createServer } from "node:http";
import { connect, createServer as createSocketServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { folderMarks, InvalidError } from "lanternway";
import { clientFor, listen, lookUp, mockGateway } from "./mock.js";

const vectors = JSON.parse(readFileSync(new URL("../../internal/via/testdata/vectors.json", import.meta.url), "utf8"));
const [good] = vectors.cases;

test("the installed package is under 200 kB, and needs no other", () => {
  const folder = new URL("node_modules/lanternway/", import.meta.url);
  const files = readdirSync(folder, { recursive: true }).map((name) => statSync(new URL(name, folder)));
  const size = files.filter((file) => file.isFile()).reduce((sum, file) => sum + file.size, 0);
  assert.ok(size < 200_000, `it has ${size} bytes`);
  assert.equal(JSON.parse(readFileSync(new URL("package.json", folder), "utf8")).dependencies, undefined);
});

test("the lock file names no registry", () => {
  assert.doesNotMatch(readFileSync(new URL("../../js/package-lock.json", import.meta.url), "utf8"), /"resolved"/);
});

test("bad input is refused before any gateway is asked", async () => {
  const gateway = await mockGateway();
  const client = clientFor(vectors, [gateway.url]);
  await assert.rejects(client.find("abc"), InvalidError);
  await assert.rejects(client.find("magnet:?xt=urn:btih:abc"), InvalidError);
  await assert.rejects(client.find(good.find, { limit: 0 }), InvalidError);
  await assert.rejects(client.find(good.find, { cursor: "1.0" }), InvalidError);
  await assert.rejects(client.pointer(good.shown.owner, ""), InvalidError);
  await assert.rejects(client.find(good.find, { signal: AbortSignal.abort() }), { name: "AbortError" });
  assert.throws(() => clientFor(vectors, []), InvalidError);
  assert.throws(() => clientFor(vectors, ["https://user:secret@example.org"]), InvalidError);
  assert.deepEqual(gateway.asked, []);
});

test("no reply makes a lookup throw, or show another record than was signed", async () => {
  const gateway = await mockGateway();
  const client = clientFor(vectors, [gateway.url]);
  const whole = JSON.stringify({ settled: true, records: [{ signed: good.signed }], ended: [], more: false });
  const odd = [null, 7, "", [null], [{}], [{ signed: 7 }], { length: 1e9 }, [[]]];
  const bodies = odd.flatMap((value) => [value, { settled: true, records: value }, { settled: true, ended: value }]);
  const changed = [...whole].flatMap((_, at) =>
    ["", "A", '"'].map((c) => whole.slice(0, at) + c + whole.slice(at + 1)),
  );
  for (gateway.body of [...bodies.map((body) => JSON.stringify(body)), ...changed]) {
    const answer = await lookUp(client, good);
    for (const record of answer.records ?? answer.unconfirmed ?? []) {
      assert.equal(Buffer.from(record.signed).toString("base64"), good.signed);
    }
  }
});

test("programs that share a folder keep its highest marks, even after a write that was cut short", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "marks"));
  t.after(() => rmSync(folder, { recursive: true }));
  const name = "ab".repeat(16);
  const raise = async (seq) => (await folderMarks(folder).raise(new Map([[name, seq]]))).get(name);
  await Promise.all([5n, 2n ** 63n, 9n].map(raise));
  appendFileSync(join(folder, "ab"), `\n${name} ${2n ** 64n}`);
  assert.equal(await raise(0n), 2n ** 63n);
  assert.equal(await raise(2n ** 63n + 1n), 2n ** 63n + 1n);
  assert.equal(await raise(1n), 2n ** 63n + 1n);
});

test("a lookup goes through the environment's proxy, and never around it", async (t) => {
  const gateway = await mockGateway();
  gateway.signed = good.signed;
  const names = [];
  const web = createServer(async (request, response) => {
    names.push(new URL(request.url).hostname);
    response.setHeader("Connection", "close");
    response.end(await (await fetch(gateway.url)).text());
  });
  const socks = createSocketServer((socket) => {
    socket.once("data", () => {
      socket.write(Uint8Array.of(5, 0));
      socket.once("data", (request) => {
        names.push(request.subarray(5, -2).toString());
        socket.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
        socket.pipe(connect(new URL(gateway.url).port, "127.0.0.1")).pipe(socket);
      });
    });
  });
  const rude = createSocketServer((socket) => socket.destroy());
  const before = process.env;
  t.after(() => Object.assign(process, { env: before }));
  for (const env of [
    { http_proxy: `http://${await listen(web)}` },
    { ALL_PROXY: `socks5h://${await listen(socks)}` },
    { HTTPS_PROXY: `socks5h://${await listen(createSocketServer((socket) => socks.emit("connection", socket)))}` },
  ]) {
    process.env = env;
    assert.equal(
      (await lookUp(clientFor(vectors, [gateway.url.replace("127.0.0.1", "localhost")]), good)).status,
      "found",
    );
    assert.equal(names.pop(), "localhost");
  }
  process.env = { ALL_PROXY: `socks5://${await listen(rude)}` };
  assert.equal((await lookUp(clientFor(vectors, [gateway.url]), good)).status, "unconfirmed");
});
