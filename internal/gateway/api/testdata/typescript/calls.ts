// The basic calls, on the types that openapi-typescript makes of openapi.json. "make api-types" compiles this.
import createClient from "openapi-fetch";
import type { components, paths } from "./api.js";

const node = createClient<paths>({ baseUrl: "http://127.0.0.1:7401" });
const params = { path: { key: "c12fe1c06bba254a9dc9f519b335aa7c1367a88a" } };
const offer: components["schemas"]["Offer"] = { addresses: ["https://example.org/film.mkv"] };

const saved = await node.PUT("/v1/providers/{key}", { params, body: offer });
if (saved.error) throw new Error(saved.error.detail);
console.log(saved.data.seq, saved.data.receipts.length);

const found = await node.GET("/v1/providers/{key}", { params: { ...params, query: { limit: 5, online: true } } });
if (found.error) throw new Error(found.error.detail);
for (const record of found.data.records) console.log(record.owner, record.addresses[0], record.online);
console.log(found.data.next.length, found.data.cost.bytes, found.data.attacked, found.data.steps?.length);

const peer = await node.GET("/v1/peers/{key}", { params: { path: { key: saved.data.owner } } });
console.log(peer.data?.records[0].addresses);

const keys = [params.path.key];
const batch = await node.POST("/v1/batch", { body: { keys } });
console.log(batch.data?.queued);

const lines = await node.POST("/v1/lookups", { body: { keys }, parseAs: "text" });
const first: components["schemas"]["Lookup"] = JSON.parse(lines.data!.split("\n")[0]);
console.log(first.status, first.records.length);

const status = await node.GET("/v1/status");
console.log(status.data?.diagnosis[0].title);

const withdrawn = await node.DELETE("/v1/providers/{key}", { params });
console.log(withdrawn.data?.seq);
