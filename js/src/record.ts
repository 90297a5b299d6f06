// Reads and checks signed records, as docs/protocol/records.md has them.
import { ed25519 } from "@noble/curves/ed25519.js";
import { compareBytes, concat, fromHex, numberIn, startsWith, toHex, utf8 } from "./bytes.js";
import { Kind } from "./keys.js";
import { hasWorked, type Network } from "./network.js";

/** One version of what an owner says under a key. Times are in Unix milliseconds. */
export interface Version {
  readonly signed: Uint8Array;
  readonly key: Uint8Array;
  readonly owner: Uint8Array;
  /** The first 16 hex digits of the owner's key. */
  readonly tag: string;
  readonly edit: number;
  readonly renewal: number;
  readonly issued: number;
  readonly expires: number;
  readonly keep: number;
  readonly withdrawn: boolean;
  /** A plain record has the form of protocol 2, whose addresses are no templates. */
  readonly plain: boolean;
  /** The owner's IP address and port in IPv4 and in IPv6, where it has given them. */
  readonly ips: readonly [Uint8Array | undefined, Uint8Array | undefined];
  readonly claims: readonly Claim[];
}

export interface Claim {
  readonly writer: number;
  readonly edit: number;
  /** When it runs out: 0 if it has ended, and Infinity if it is renewed until it is replaced. */
  readonly until: number;
  readonly addresses: readonly Uint8Array[];
}

export const Writer = { everyone: 0, user: 1, last: 5 } as const;

const [maxSize, maxAddress, maxExpanded, signatureSize] = [1024, 255, 4096, 64];
const [maxEdit, maxRenewal] = [2 ** 43 - 1, 2 ** 21 - 1];
const Flag = { withdrawn: 1, claims: 2, ipv4: 4, ipv6: 8, all: 15 } as const;
const Term = { ended: 0, renewed: 1, lapsing: 2 } as const;
const maxLag = 14 * 24 * 3_600_000;
/** How far apart two clocks may be. */
export const skew = 10 * 60_000;

class Malformed extends Error {}

function expect(condition: boolean): void {
  if (!condition) {
    throw new Malformed();
  }
}

class Reader {
  constructor(public rest: Uint8Array) {}

  take(size: number): Uint8Array {
    expect(size <= this.rest.length);
    const taken = this.rest.subarray(0, size);
    this.rest = this.rest.subarray(size);
    return taken;
  }

  number(size: number): number {
    return numberIn(this.take(size));
  }
}

/** Checks the form of a record, and returns nothing if that is wrong. Believing it takes a {@link Verifier}. */
export function parseVersion(signed: Uint8Array): Version | undefined {
  try {
    return read(signed);
  } catch (error) {
    if (error instanceof Malformed) {
      return undefined;
    }
    throw error;
  }
}

function read(signed: Uint8Array): Version {
  expect(signed.length <= maxSize && signed.length > signatureSize);
  const body = new Reader(signed.subarray(0, -signatureSize));
  const [key, owner] = [body.take(33), body.take(32)];
  const [edit, expires, keep, flags] = [body.number(6), body.number(6), body.number(6), body.number(1)];
  expect(admits(key, owner) && keep >= expires && edit <= maxEdit && flags <= Flag.all);
  const withdrawn = (flags & Flag.withdrawn) !== 0;
  const head = { signed, key, owner, tag: toHex(owner.subarray(0, 8)), edit, expires, keep, withdrawn };
  if (flags <= Flag.withdrawn) {
    expect(key[0] !== Kind.pointer);
    const claim = { writer: Writer.user, edit, until: withdrawn ? 0 : expires, addresses: readPlainAddresses(body) };
    return { ...head, plain: true, renewal: 0, issued: edit, ips: [undefined, undefined], claims: [claim] };
  }
  const [renewal, issued] = [body.number(3), body.number(6)];
  expect(renewal <= maxRenewal);
  const ips = [flags & Flag.ipv4 ? body.take(6) : undefined, flags & Flag.ipv6 ? body.take(18) : undefined] as const;
  return { ...head, plain: false, renewal, issued, ips, claims: readClaims(body) };
}

/** Records under IPNS names are not read here. */
function admits(key: Uint8Array, owner: Uint8Array): boolean {
  const hash = key.subarray(1);
  const isOwn =
    (key[0] === Kind.address && startsWith(hash, owner)) ||
    (key[0] === Kind.pointer && startsWith(hash, owner.subarray(0, 16)));
  return isOwn || key[0] === Kind.provider;
}

function readPlainAddresses(body: Reader): Uint8Array[] {
  const addresses = [];
  while (body.rest.length > 0) {
    const size = body.number(1);
    expect(size > 0);
    addresses.push(body.take(size));
  }
  return addresses;
}

function readClaims(body: Reader): Claim[] {
  const claims: Claim[] = [];
  while (body.rest.length > 0) {
    const [head, edit] = [body.number(1), body.number(6)];
    const [writer, term] = [head >> 4, head & 15];
    expect(writer > (claims.at(-1)?.writer ?? -1) && writer <= Writer.last && edit <= maxEdit);
    if (term === Term.ended) {
      claims.push({ writer, edit, until: 0, addresses: [] });
      continue;
    }
    const time = body.number(6);
    expect(term <= Term.lapsing && writer !== Writer.everyone && time > 0 && time <= maxEdit);
    claims.push({ writer, edit, until: term === Term.renewed ? Infinity : time, addresses: readAddresses(body) });
  }
  expect(claims.flatMap((c) => c.addresses).reduce((size, a) => size + a.length, 0) <= maxExpanded);
  return claims;
}

/** Each address is written without the end that it shares with the one before it. */
function readAddresses(body: Reader): Uint8Array[] {
  const addresses: Uint8Array[] = [];
  for (let left = body.number(1); left > 0; left--) {
    const [own, shared, last] = [body.number(1), body.number(1), addresses.at(-1) ?? new Uint8Array()];
    expect(shared <= last.length && own + shared > 0 && own + shared <= maxAddress);
    addresses.push(concat(body.take(own), last.subarray(last.length - shared)));
  }
  return addresses;
}

/** Returns a version's place among its owner's. The highest wins. */
export function seqOf({ edit, renewal }: Pick<Version, "edit" | "renewal">): bigint {
  return (BigInt(edit) << 21n) | BigInt(renewal);
}

export function supersedes(v: Version, old: Version | undefined): boolean {
  return !old || (seqOf(v) === seqOf(old) ? compareBytes(v.signed, old.signed) > 0 : seqOf(v) > seqOf(old));
}

export function isLive(v: Version, now: number): boolean {
  return !v.withdrawn && now < v.expires;
}

/** A version that is "ahead" is signed, and is dated too far ahead of our clock to be taken. */
export type Verdict = "valid" | "ahead" | "false";

/** Checks signatures, dates and work. It remembers some, since every gateway sends much the same. */
export class Verifier {
  readonly #known = new Map<string, boolean>();

  constructor(readonly network: Network) {}

  judge(v: Version, now: number): Verdict {
    const { maxLifetime, id } = this.network;
    const isSigned = () => {
      const message = concat(utf8("lanternway 1 record"), fromHex(id), v.signed.subarray(0, -signatureSize));
      return ed25519.verify(v.signed.subarray(-signatureSize), message, v.owner, { zip215: false });
    };
    const fitsLifetime = v.keep <= v.issued + maxLifetime && v.issued <= v.edit + maxLag;
    if (
      !fitsLifetime ||
      !this.#once(v.signed, isSigned) ||
      !this.#once(v.owner, () => hasWorked(this.network, v.owner))
    ) {
      return "false";
    }
    // The holders have taken it by their own clocks, which may be ahead of ours as the owner's may be of theirs.
    return Math.max(v.expires, v.issued) > now + maxLifetime + 2 * skew ? "ahead" : "valid";
  }

  #once(subject: Uint8Array, check: () => boolean): boolean {
    const name = toHex(subject);
    const passes = this.#known.get(name) ?? check();
    if (this.#known.size >= 2048) {
      this.#known.clear();
    }
    this.#known.set(name, passes);
    return passes;
  }
}
