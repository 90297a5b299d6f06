// The keys that records are published under, as docs/protocol/records.md has them.
import { sha256 } from "@noble/hashes/sha2.js";
import { base16 } from "multiformats/bases/base16";
import { base32 } from "multiformats/bases/base32";
import { CID } from "multiformats/cid";
import { concat, fromHex, toHex, utf8 } from "./bytes.js";
import { InvalidError } from "./errors.js";

export const Kind = { provider: 1, address: 2, pointer: 3 } as const;

/** Takes 64 or 40 hex digits, a CID or a magnet link. A hybrid torrent has two keys, and version 1 comes first. */
export function providersOf(what: string): Uint8Array[] {
  const multihashes = /^\s*magnet:/i.test(what) ? multihashesInMagnet(what.trim()) : [multihashOf(what.trim())];
  return multihashes.map((multihash) => concat(Uint8Array.of(Kind.provider), sha256(multihash)));
}

export function addressOf(peer: string): Uint8Array {
  return concat(Uint8Array.of(Kind.address), peerKey(peer));
}

export function pointerOf(owner: string, label: string): Uint8Array {
  const name = utf8(label.normalize("NFC"));
  if (name.length === 0 || name.length > 255) {
    throw new InvalidError("a pointer's label must have between 1 and 255 bytes");
  }
  return concat(Uint8Array.of(Kind.pointer), peerKey(owner).subarray(0, 16), sha256(name).subarray(0, 16));
}

function peerKey(text: string): Uint8Array {
  if (!/^[0-9a-f]{64}$/i.test(text.trim())) {
    throw new InvalidError("a peer key is 64 hex digits");
  }
  return fromHex(text.trim());
}

function multihashOf(what: string): Uint8Array {
  if (/^[0-9a-f]{64}$/i.test(what)) {
    return fromHex(`1220${what}`);
  }
  if (/^[0-9a-f]{40}$/i.test(what)) {
    return fromHex(`1114${what}`);
  }
  const cid = /(?:^ipfs:\/\/|\/ipfs\/)(\w+)\/?$/.exec(what)?.[1] ?? what;
  try {
    return CID.parse(cid, cid.startsWith("f") ? base16 : undefined).multihash.bytes;
  } catch (cause) {
    throw new InvalidError("that is not a SHA-256 or SHA-1 hash in hex, a CID or a magnet link", { cause });
  }
}

function multihashesInMagnet(text: string): Uint8Array[] {
  const link = text.toLowerCase().replaceAll("%3a", ":").replaceAll("&amp;", "&");
  const topic = (pattern: string) => new RegExp(`[?&]xt(?:\\.\\d+)?=urn:${pattern}(?:[&#]|$)`).exec(link)?.[1];
  const [inHex, inBase32] = [topic("btih:([0-9a-f]{40})"), topic("btih:([a-z2-7]{32})")];
  // Trackers know a torrent of version 2 by the first 20 bytes of its hash.
  const version2 = topic("btmh:1220([0-9a-f]{40})[0-9a-f]{24}");
  const digests = new Set([inBase32 ? toHex(base32.baseDecode(inBase32)) : inHex, version2].filter(Boolean));
  if (digests.size === 0) {
    throw new InvalidError("the magnet link has no valid xt=urn:btih: or xt=urn:btmh: hash");
  }
  return [...digests].map((digest) => fromHex(`1114${digest}`));
}
