// High-water marks, which keep a reader from going back to an earlier version. docs/design/marks.md has the design.
import { sha256 } from "@noble/hashes/sha2.js";
import { concat, fromHex, toHex, utf8 } from "./bytes.js";
import { Kind } from "./keys.js";
import type { Network } from "./network.js";
import { seqOf, type Version } from "./record.js";

/** Remembers the highest number that has been seen under each name. A name is 32 hex digits. */
export interface Marks {
  /** Raises each mark that is lower, and returns them all as they then stand, once that is durable. None is 0. */
  raise(marks: ReadonlyMap<string, bigint>): Promise<Map<string, bigint>>;
}

/** Returns marks that last only as long as the program does. */
export function memoryMarks(): Marks {
  const known = new Map<string, bigint>();
  return {
    async raise(marks) {
      for (const [name, seq] of marks) {
        if (seq > (known.get(name) ?? 0n)) {
          known.set(name, seq);
        }
      }
      return new Map([...marks.keys()].map((name) => [name, known.get(name) ?? 0n]));
    },
  };
}

interface Mark {
  name: string;
  /** The version is hidden if `has` is below the mark, and otherwise raises the mark to `sets`. */
  has: bigint;
  sets: bigint;
}

/** A pointer has a second mark, for when its value was set. A restored owner can give an old value a new number. */
function marksOf(network: Network, v: Version): Mark[] {
  const name = (kind: string) => toHex(sha256(concat(utf8(kind), fromHex(network.id), v.key, v.owner)).subarray(0, 16));
  const marks = [{ name: name("seq"), has: seqOf(v), sets: seqOf(v) }];
  if (v.key[0] === Kind.pointer) {
    const setAt = Math.max(0, ...v.claims.map((c) => c.edit));
    marks.push({ name: name("set"), has: BigInt(setAt), sets: BigInt(Math.min(setAt, v.issued)) });
  }
  return marks;
}

/** Marks versions, and returns those that are no older than any that has been seen. */
export async function accept(store: Marks, network: Network, versions: readonly Version[]): Promise<Version[]> {
  let left = versions.map((version) => ({ version, marks: marksOf(network, version) }));
  // The first pass only reads, so that a version which one mark hides does not raise its other.
  for (const raises of [false, true]) {
    const wanted = left.flatMap(({ marks }) => marks.map(({ name, sets }) => [name, raises ? sets : 0n] as const));
    const highest = wanted.length > 0 ? await store.raise(new Map(wanted)) : new Map<string, bigint>();
    left = left.filter(({ marks }) => marks.every(({ name, has }) => has >= (highest.get(name) ?? 0n)));
  }
  return left.map(({ version }) => version);
}
