export {
  bytesToHex as toHex,
  concatBytes as concat,
  hexToBytes as fromHex,
  utf8ToBytes as utf8,
} from "@noble/hashes/utils.js";

/** Reads a big-endian integer of at most six bytes. */
export function numberIn(bytes: Uint8Array): number {
  return bytes.reduce((n, byte) => n * 256 + byte, 0);
}

/** Writes a big-endian integer. */
export function bytesOf(n: number, size: number): Uint8Array {
  return Uint8Array.from({ length: size }, (_, i) => Math.floor(n / 256 ** (size - 1 - i)) % 256);
}

/** Orders byte strings as Go does. */
export function compareBytes(a: Uint8Array, b: Uint8Array): number {
  const at = a.findIndex((byte, i) => byte !== b[i]);
  return at < 0 ? a.length - b.length : (a[at] ?? 0) - (b[at] ?? -1);
}

export function startsWith(bytes: Uint8Array, start: Uint8Array): boolean {
  return compareBytes(bytes.subarray(0, start.length), start) === 0;
}
