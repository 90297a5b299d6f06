import { argon2id } from "@noble/hashes/argon2.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { unzlibSync } from "fflate/browser";
import { base32 } from "multiformats/bases/base32";
import { parse as parseToml } from "smol-toml";
import { bytesOf, concat, fromHex, startsWith, toHex, utf8 } from "./bytes.js";
import { InvalidError } from "./errors.js";

/** What a link or a network file says, as far as a reader needs it. */
export interface Network {
  readonly name: string;
  /** The hash, in hex, that every signature is bound to. */
  readonly id: string;
  readonly gateways: readonly string[];
  /** The longest that a record may live, in milliseconds. */
  readonly maxLifetime: number;
  /** The work that an identity costs. A `memoryKiB` of 0 is none. */
  readonly puzzle: { readonly memoryKiB: number; readonly difficulty: number; readonly salt: Uint8Array };
}

const maxLinkText = 64 << 10;
const maxGateways = 8;
const units: Record<string, number> = { h: 3_600_000, m: 60_000, s: 1000, ms: 1 };

/** Reads a link, or the text of a network file. */
export function parseNetwork(linkOrFile: string): Network {
  const isFile = /^\s*(name|salt)\s*=/m.test(linkOrFile);
  const text = isFile ? linkOrFile : unpack(linkOrFile);
  let settings: Record<string, unknown>;
  try {
    settings = parseToml(text);
  } catch (cause) {
    throw new InvalidError("the network file is not valid TOML", { cause });
  }
  const { name, salt, max_lifetime: lifetime = "48h", gateways = [] } = settings;
  if (typeof name !== "string" || name === "" || typeof salt !== "string" || !/^[0-9a-f]{64}$/i.test(salt)) {
    throw new InvalidError("a network needs a name, and a salt of 64 hex digits");
  }
  const puzzle = {
    memoryKiB: whole("memory_kib", settings.memory_kib ?? 0, 64 << 10),
    difficulty: whole("difficulty", settings.difficulty ?? 0, 40),
    salt: fromHex(salt),
  };
  const isSound = puzzle.memoryKiB === 0 ? settings.puzzle === "none" : settings.puzzle === "argon2id";
  if (!isSound || (puzzle.memoryKiB > 0 && puzzle.memoryKiB < 8)) {
    throw new InvalidError('puzzle must be "argon2id" with a memory_kib of at least 8, or "none" without');
  }
  const maxLifetime = milliseconds(lifetime);
  const rules = [puzzle.salt, bytesOf(puzzle.memoryKiB, 4), bytesOf(puzzle.difficulty, 1), bytesOf(maxLifetime, 8)];
  const id = toHex(sha256(concat(utf8("lanternway 1 network"), ...rules, utf8(name))));
  return { name, id, gateways: checkGateways(gateways), maxLifetime, puzzle };
}

/** Returns gateways' URLs without a last slash, each once. */
export function checkGateways(urls: unknown): string[] {
  const isURL = (url: unknown) => typeof url === "string" && /^https?:\/\/[\w.:[\]-]+(\/[\w./~%-]*)?$/.test(url);
  if (!Array.isArray(urls) || urls.length > maxGateways || !urls.every(isURL)) {
    throw new InvalidError(`gateways must be at most ${maxGateways} URLs such as https://gateway.example.org`);
  }
  return [...new Set(urls.map((url: string) => url.replace(/\/$/, "")))];
}

/** Reports whether a peer key has solved the network's puzzle. */
export function hasWorked({ puzzle }: Network, key: Uint8Array): boolean {
  if (puzzle.memoryKiB === 0) {
    return true;
  }
  const hash = argon2id(key, puzzle.salt, { t: 1, m: puzzle.memoryKiB, p: 1, dkLen: 16 });
  return BigInt(`0x${toHex(hash.subarray(8))}`) >> BigInt(64 - puzzle.difficulty) === 0n;
}

/** Returns the network file in a link, which a mail may have broken into lines. */
function unpack(link: string): string {
  const encoded = /(?:lanternway:[\s/>]*|^\s*)(pco.*)/s.exec(link.toLowerCase())?.[1]?.replace(/[^a-z2-7]/g, "") ?? "";
  try {
    const packed = base32.baseDecode(encoded.padEnd(Math.ceil(encoded.length / 8) * 8, "a"));
    const text = unzlibSync(packed, { out: new Uint8Array(maxLinkText) });
    // The stream ends with its checksum, which the library does not look at. Other words may follow the link.
    const sum = adler32(text);
    if (packed.some((_, at) => startsWith(packed.subarray(at), sum))) {
      return new TextDecoder().decode(text);
    }
  } catch {
    // It gets the same words as a wrong checksum.
  }
  throw new InvalidError("the link is cut short or damaged; copy all of it again");
}

function adler32(bytes: Uint8Array): Uint8Array {
  let [low, high] = [1, 0];
  for (const byte of bytes) {
    low = (low + byte) % 65521;
    high = (high + low) % 65521;
  }
  return bytesOf(high * 65536 + low, 4);
}

function whole(setting: string, value: unknown, most: number): number {
  if (typeof value !== "number" || !Number.isInteger(value) || value < 0 || value > most) {
    throw new InvalidError(`${setting} must be a whole number from 0 to ${most}`);
  }
  return value;
}

/** Reads a length of time as Go writes it. */
function milliseconds(text: unknown): number {
  let sum = 0;
  const rest = String(text).replace(/(\d+(?:\.\d+)?)(h|ms|m|s)/g, (_, count: string, unit: string) => {
    sum += Math.round(Number(count) * (units[unit] ?? 0));
    return "";
  });
  if (rest !== "" || sum < 1000 || sum > 8760 * 3_600_000) {
    throw new InvalidError("max_lifetime must be between 1s and 8760h");
  }
  return sum;
}
