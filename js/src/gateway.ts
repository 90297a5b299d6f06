// Puts one question to one gateway, as docs/protocol/gateways.md has it.
import { base64pad } from "multiformats/bases/base64";
import { startsWith, toHex } from "./bytes.js";
import { parseVersion, type Verifier, type Version } from "./record.js";

export const pageSize = 20;
const [maxReply, busyGap] = [512 << 10, 400];

/** Asks for a key's first page, for the page `after` a rank, or about some `owners`. */
export interface Question {
  readonly key: Uint8Array;
  readonly salt: number;
  readonly after: bigint;
  readonly owners?: readonly string[];
}

/** A gateway's reply, once its records are verified. */
export interface Testimony {
  /** The records that it has called live, in its order, and the others. */
  readonly listed: Version[];
  readonly ended: Version[];
  /** Those of them that are dated too far ahead of our clock to be taken. */
  readonly ahead: Version[];
  readonly more: boolean;
  /** Why it is not settled. `lied` is for what no honest gateway of the network can have sent. */
  failure?: { readonly detail: string; readonly reason?: string; readonly lied?: true };
}

/** Gets a URL, follows no redirect, and gives up when the signal says so. */
export type Transport = (
  url: string,
  signal: AbortSignal,
) => Promise<{ status: number; network: string; body: AsyncIterable<Uint8Array> }>;

/** Has the ID of the gateway's network. A transport gives an empty one if it is missing. */
export const networkHeader = "lanternway-network";

export const viaFetch: Transport = async (url, signal) => {
  const options = { cache: "no-store", credentials: "omit", redirect: "error", referrerPolicy: "no-referrer" } as const;
  const response = await fetch(url, { ...options, signal });
  // Not every browser can iterate over a stream.
  async function* body(reader = response.body?.getReader()) {
    for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
      yield part.value;
    }
  }
  return { status: response.status, network: response.headers.get(networkHeader) ?? "", body: body() };
};

/** Returns an owner's place in the order of the pages that have a salt. */
export function rankOf(salt: number, tag: string): bigint {
  const rank = mix(BigInt(`0x${tag}`) ^ mix(BigInt(salt)));
  return rank > 2n ? rank : 2n;
}

function mix(x: bigint): bigint {
  const once = BigInt.asUintN(64, (x ^ (x >> 30n)) * 0xbf58476d1ce4e5b9n);
  const twice = BigInt.asUintN(64, (once ^ (once >> 27n)) * 0x94d049bb133111ebn);
  return twice ^ (twice >> 31n);
}

/** What has come back, before it is verified. */
export type Reply = { status: number; network: string; text: string } | { error: string };

/** Asks until the gateway is not busy, or the signal ends that. */
export async function ask(get: Transport, gateway: string, q: Question, signal: AbortSignal): Promise<Reply> {
  const later = `?salt=${q.salt.toString(16).padStart(8, "0")}&after=${q.after.toString(16).padStart(16, "0")}`;
  const query = q.owners ? `?owners=${q.owners.join(",")}` : q.after > 0n ? later : "";
  try {
    for (;;) {
      const { status, network, body } = await get(`${gateway}/v1/records/${toHex(q.key)}${query}`, signal);
      const text = await readText(body);
      if (status !== 429 && status !== 503) {
        return { status, network, text };
      }
      await new Promise((resume) => setTimeout(resume, busyGap * (0.5 + Math.random())));
      signal.throwIfAborted();
    }
  } catch (error) {
    return { error: signal.aborted ? "it has not answered in time" : `it cannot be reached: ${error}` };
  }
}

async function readText(body: AsyncIterable<Uint8Array>): Promise<string> {
  const decoder = new TextDecoder();
  let text = "";
  for await (const part of body) {
    text += decoder.decode(part, { stream: true });
    if (text.length > maxReply) {
      throw new Error("its answer is too long");
    }
  }
  return text;
}

/** Verifies all that a reply has. */
export function examine(reply: Reply, q: Question, verifier: Verifier, now: number): Testimony {
  const nothing = { listed: [], ended: [], ahead: [], more: false };
  if ("error" in reply) {
    return { ...nothing, failure: { detail: reply.error } };
  }
  // Its "not found" has no signature that would give it away.
  if (reply.network !== "" && reply.network !== verifier.network.id) {
    return { ...nothing, failure: { detail: "it belongs to another network" } };
  }
  const document = readDocument(reply.status, reply.text);
  if (!document) {
    return { ...nothing, failure: { detail: `its answer, with the status ${reply.status}, is not a gateway's` } };
  }
  const lie = {
    ...nothing,
    failure: { detail: "it has sent false records, or belongs to another network", lied: true },
  };
  if (document.listed.length > pageSize || document.ended.length > pageSize) {
    return lie as Testimony;
  }
  const heard: Testimony = { listed: [], ended: [], ahead: [], more: document.more };
  for (const list of ["listed", "ended"] as const) {
    for (const signed of document[list]) {
      const v = parseVersion(signed);
      const verdict = v && admits(q, v, list === "listed") ? verifier.judge(v, now) : "false";
      if (!v || verdict === "false") {
        return lie as Testimony;
      }
      heard[list].push(v);
      heard.ahead.push(...(verdict === "ahead" ? [v] : []));
    }
  }
  if (!document.settled) {
    heard.failure = { detail: "it could not settle the lookup", reason: document.reason };
  }
  return heard;
}

function admits(q: Question, v: Version, live: boolean): boolean {
  return startsWith(v.key, q.key) && (q.owners?.includes(v.tag) ?? (!live || rankOf(q.salt, v.tag) > q.after));
}

function readDocument(status: number, text: string) {
  const signedIn = (list: { signed: string }[] | null | undefined) =>
    (list ?? []).map((r) => base64pad.baseDecode(r.signed));
  try {
    const d = JSON.parse(text);
    const settled = status === 200 || status === 404;
    const reason: string = typeof d.reason === "string" && /^\w{1,40}$/.test(d.reason) ? d.reason : "";
    if ((d.settled === true) !== settled || (!settled && reason === "")) {
      return undefined;
    }
    const listed = [...signedIn(d.records), ...signedIn(d.unconfirmed)];
    return { settled, reason, listed, ended: signedIn(d.ended), more: d.more === true };
  } catch {
    return undefined;
  }
}
