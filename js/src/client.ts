import { InvalidError } from "./errors.js";
import { pageSize, rankOf, type Transport } from "./gateway.js";
import { type Doubt, Hearing, justExpired, type Setting } from "./hearing.js";
import { addressOf, pointerOf, providersOf } from "./keys.js";
import { accept, type Marks } from "./marks.js";
import { checkGateways, type Network, parseNetwork } from "./network.js";
import { isLive, Verifier, type Version } from "./record.js";
import { type SignedRecord, show } from "./shown.js";

export interface ClientOptions {
  /** A link, or the text of a network file. It says whose signatures and work count, so get it from someone you trust. */
  link: string;
  /** The URLs of the gateways to ask, in place of the link's. */
  gateways?: readonly string[];
  /** Where to remember the newest versions. The default is IndexedDB in a browser, and a folder in Node. */
  marks?: Marks;
  /** Added to the clock, in milliseconds, on a device where that is wrong. Records expire by it. */
  clockOffset?: number;
}

export interface LookupOptions {
  /** Ends the lookup, which then throws the signal's reason. */
  signal?: AbortSignal;
  /** In milliseconds. The default is 10,000. */
  timeout?: number;
}

export interface FindOptions extends LookupOptions {
  /** The most records to return, up to 1,000. The default is 20. */
  limit?: number;
  /** The `next` of an earlier answer. No owner comes twice under one hash in a series of answers. */
  cursor?: string;
}

export type Answer =
  /** Each owner's newest version, if one gateway is honest. Only an answer without `next` is the last. */
  | { readonly status: "found"; readonly records: SignedRecord[]; readonly next?: string }
  | { readonly status: "not-found" }
  /** The lookup is not settled. These records are signed and live, but there may be newer ones or more. */
  | {
      readonly status: "unconfirmed";
      readonly unconfirmed: SignedRecord[];
      readonly reason: string;
      readonly detail: string;
    };

/** The first page is a mix of owners, and later ones go through all by rank, so a cursor skips those of the first. */
interface Cursor {
  /** Which of a hybrid torrent's keys is being read. They come one after the other. */
  index: number;
  salt: number;
  after: bigint;
  skip: string[];
}

/** A client on any platform. Each platform's `Client` gives it a place for marks, and a way to the gateways. */
export class BaseClient {
  readonly network: Network;
  readonly gateways: readonly string[];
  readonly #setting: Setting;

  constructor(options: ClientOptions, marks: Marks, transport: Transport) {
    this.network = parseNetwork(options.link);
    this.gateways = checkGateways(options.gateways ?? this.network.gateways);
    if (this.gateways.length === 0) {
      throw new InvalidError("the link names no gateway, so give some as gateways");
    }
    const now = () => Date.now() + (options.clockOffset ?? 0);
    this.#setting = { gateways: this.gateways, verifier: new Verifier(this.network), marks, transport, now };
  }

  /** Finds who provides some content: 64 or 40 hex digits, a CID or a magnet link. */
  async find(what: string, options: FindOptions = {}): Promise<Answer> {
    return this.#lookUp(providersOf(what), options);
  }

  /** Finds the one record that says where a peer can be reached. */
  async peer(peerKey: string, options: LookupOptions = {}): Promise<Answer> {
    return this.#lookUp([addressOf(peerKey)], options);
  }

  /** Finds the one record that has the `value` of an owner's pointer. */
  async pointer(owner: string, label: string, options: LookupOptions = {}): Promise<Answer> {
    return this.#lookUp([pointerOf(owner, label)], options);
  }

  async #lookUp(
    keys: Uint8Array[],
    { limit = pageSize, cursor, signal, timeout = 10_000 }: FindOptions,
  ): Promise<Answer> {
    if (!Number.isInteger(limit) || limit < 1 || limit > 1000) {
      throw new InvalidError("a limit must be between 1 and 1000");
    }
    const deadline = performance.now() + timeout;
    const start = parseCursor(cursor, keys.length);
    const found: Version[] = [];
    let at: Cursor | undefined = start;
    while (at && found.length < limit) {
      const key = keys[at.index] as Uint8Array;
      const hearing = new Hearing(this.#setting, { key, salt: at.salt, after: at.after }, signal);
      const page = await hearing.read(
        Math.min(limit - found.length + at.skip.length, pageSize),
        deadline - performance.now(),
      );
      const { skip } = at;
      const news = page.versions.filter((v) => !skip.includes(v.tag));
      if (page.doubt && found.length === 0 && (!cursor || at === start)) {
        return this.#unconfirmed(news.slice(0, limit), page.doubt);
      }
      if (page.doubt) {
        break; // What has settled is returned, and the cursor tries this page again.
      }
      const taken = news.slice(0, limit - found.length);
      const last = taken.length < news.length ? taken.at(-1) : undefined;
      found.push(...taken);
      at = advance(at, last ? rankOf(at.salt, last.tag) : page.after, taken, keys.length);
    }
    const left = await this.#returnable(found);
    if (left.length < found.length) {
      // Their owners may have renewed them, so the others must not pass for all.
      return this.#unconfirmed(left, justExpired);
    }
    if (found.length === 0 && !at && !cursor) {
      return { status: "not-found" };
    }
    return { status: "found", records: distinct(this.#show(left)), ...(at && { next: formatCursor(at) }) };
  }

  /** Time passes and other lookups end while pages are read, so this is the last step before any answer. */
  async #returnable(versions: Version[]): Promise<Version[]> {
    const { marks, now } = this.#setting;
    return (await accept(marks, this.network, versions)).filter((v) => isLive(v, now()));
  }

  #unconfirmed(versions: Version[], doubt: Doubt): Answer {
    const live = versions.filter((v) => isLive(v, this.#setting.now()));
    return { status: "unconfirmed", unconfirmed: this.#show(live), ...doubt };
  }

  #show(versions: Version[]): SignedRecord[] {
    return versions.map((v) => show(v, this.#setting.now()));
  }
}

/** Leaves out an owner's record under a second key, if it has the same addresses. */
function distinct(records: SignedRecord[]): SignedRecord[] {
  const providers = records.map((r) => [r.owner, ...r.addresses].join());
  return records.filter((_, i) => providers.indexOf(providers[i] ?? "") === i);
}

function advance(at: Cursor, after: bigint | undefined, taken: Version[], keys: number): Cursor | undefined {
  if (after === undefined) {
    return at.index + 1 < keys ? { ...at, index: at.index + 1, after: 0n, skip: [] } : undefined;
  }
  const skip = at.after === 0n ? taken.map((v) => v.tag) : at.skip;
  return { ...at, after, skip: skip.filter((tag) => rankOf(at.salt, tag) > after) };
}

function formatCursor({ index, salt, after, skip }: Cursor): string {
  return [index, salt.toString(16), after.toString(16), ...skip].join(".");
}

function parseCursor(text: string | undefined, keys: number): Cursor {
  if (!text) {
    return { index: 0, salt: Math.floor(Math.random() * 2 ** 32), after: 0n, skip: [] };
  }
  const [index = "", salt = "", after = "", ...skip] = text.split(".");
  if (!/^\d\.[0-9a-f]{1,8}\.[0-9a-f]{1,16}(\.[0-9a-f]{16}){0,20}$/.test(text) || Number(index) >= keys) {
    throw new InvalidError("the cursor is not one that a lookup returned");
  }
  return { index: Number(index), salt: Number.parseInt(salt, 16), after: BigInt(`0x${after}`), skip };
}
