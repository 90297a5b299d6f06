// Go's internal/via is held to the same files.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { InvalidError, parseNetwork } from "lanternway";
import { clientFor, lookUp, mockGateway } from "./mock.js";

const read = (path) => readFileSync(new URL(path, import.meta.url), "utf8");
const vectors = JSON.parse(read(process.env.VECTORS ?? "../../internal/via/testdata/vectors.json"));

test("each record gets the verdict that Go gives it, and shows the same", async () => {
  const gateway = await mockGateway();
  for (const c of vectors.cases) {
    gateway.signed = c.signed;
    const answer = await lookUp(clientFor(vectors, [gateway.url]), c);
    assert.equal(answer.reason ?? answer.status, c.verdict, `${c.name}: ${c.signed}`);
    assert.equal(gateway.asked.splice(0)[0], `/v1/records/${c.key}`, c.name);
    if (c.shown) {
      const { owner, seq, renewal, expires, addresses, urls, value = "" } = answer.records[0];
      assert.deepEqual({ owner, seq, renewal, expires: expires.getTime(), addresses, urls, value }, c.shown, c.name);
    }
  }
});

test("the wire protocol's vectors have the same network and record", async () => {
  const v = Object.fromEntries(
    read("../../docs/protocol-vectors.txt")
      .split("\n")
      .map((line) => line.split(/ +/)),
  );
  const link = `name = "${v.name}"\nsalt = "${v.salt}"\npuzzle = "argon2id"\nmemory_kib = ${v.memory_kib}\n`;
  assert.equal(parseNetwork(link).id, v.network);
  const [gateway, signed] = [await mockGateway(), Buffer.from(v.record, "hex")];
  gateway.signed = signed.toString("base64");
  const answer = await clientFor({ link, now: signed.readUIntBE(65, 6) }, [gateway.url]).find(v.multihash.slice(4));
  assert.equal(answer.records[0].owner, v["asker.key"]);
});

test("a link survives a mail, and one that is damaged is refused", () => {
  const { link } = vectors;
  const mailed = `Join us:\n> ${link.toUpperCase().replace(/.{60}/g, "$&\n> ")}\n\nSee you there`;
  assert.deepEqual(parseNetwork(mailed), parseNetwork(link));
  assert.equal(parseNetwork(link).id, vectors.network);
  assert.deepEqual(parseNetwork(link).gateways, ["https://gateway.example.org"]);
  for (let at = "lanternway:".length; at < link.length; at++) {
    for (const damaged of [
      link.slice(0, at),
      link.slice(0, at) + link.slice(at + 1),
      `${link.slice(0, at)}7${link.slice(at + 1)}`,
    ]) {
      try {
        assert.deepEqual(parseNetwork(damaged), parseNetwork(link));
      } catch (error) {
        assert.ok(error instanceof InvalidError, error);
      }
    }
  }
});
