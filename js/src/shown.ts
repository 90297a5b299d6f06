// Puts a verified version in a caller's terms. All of it comes from the signed bytes.
import { multiaddr } from "@multiformats/multiaddr";
import { concat, startsWith, toHex } from "./bytes.js";
import { Kind } from "./keys.js";
import { type Version, Writer } from "./record.js";

/** A record that its owner has signed, and that was live when it was returned. */
export interface SignedRecord {
  /** The owner's peer key, in hex. */
  readonly owner: string;
  /** Rises when the owner changes its offer. `renewal` orders the versions that have the same one. */
  readonly seq: number;
  readonly renewal: number;
  readonly expires: Date;
  /** Multiaddrs. They are the owner's word, and may lead anywhere, even to the reader's own machine. */
  readonly addresses: string[];
  /** Those of the addresses that are of web servers, as URLs. */
  readonly urls: string[];
  /** A pointer's value. Other records have none. */
  readonly value?: string;
  readonly signed: Uint8Array;
}

/** How a multiaddr begins that leaves its IP address to be filled in, in IPv4 and in IPv6. */
const blanks = [concat(Uint8Array.of(0x04), new Uint8Array(4)), concat(Uint8Array.of(0x29), new Uint8Array(16))];
const udp = Uint8Array.of(0x91, 0x02);

export function show(v: Version, now: number): SignedRecord {
  const head = {
    owner: toHex(v.owner),
    seq: v.edit,
    renewal: v.renewal,
    expires: new Date(v.expires),
    signed: v.signed,
  };
  if (v.key[0] === Kind.pointer) {
    const pieces = v.claims.find((c) => c.writer === Writer.user)?.addresses ?? [];
    const value = new TextDecoder("utf-8", { ignoreBOM: true }).decode(concat(...pieces.map((p) => p.subarray(1))));
    return { ...head, addresses: [], urls: [], value };
  }
  const offers = v.claims.filter((c) => now < c.until);
  const binary = offers.flatMap((c) => (v.plain ? c.addresses : fill(c.addresses, v.ips)));
  const addresses = [...new Set(binary.flatMap(textOf))];
  return { ...head, addresses, urls: addresses.flatMap(urlOf) };
}

/** An unspecified IP address stands for the owner's, and no addresses at all for its own UDP addresses. */
function fill(templates: readonly Uint8Array[], ips: Version["ips"]): Uint8Array[] {
  const own = blanks.map((blank, i) => ips[i] && concat(blank.subarray(0, 1), ips[i].subarray(0, -2)));
  if (templates.length === 0) {
    return ips.flatMap((at, i) => (at && own[i] ? [concat(own[i], udp, at.subarray(-2))] : []));
  }
  return templates.flatMap((template) => {
    const version = blanks.findIndex((blank) => startsWith(template, blank));
    const ip = own[version];
    if (version < 0) {
      return [template];
    }
    return ip ? [concat(ip, template.subarray(ip.length))] : [];
  });
}

/** Returns nothing for bytes that are no multiaddr. */
function textOf(binary: Uint8Array): string[] {
  try {
    const address = multiaddr(binary);
    const parts = address.getComponents().map(({ name, value, bytes }) => {
      // The library and Go's disagree about a path's first slash and its escapes, and owners go by Go's.
      const text = name === "http-path" && bytes ? escaped(afterHeader(bytes)) : value;
      return text === undefined ? `/${name}` : `/${name}/${text}`;
    });
    // A node behind a router that changes ports has the UDP port 0, which nobody can dial.
    if (parts.length === 2 && parts[1] === "/udp/0" && parts[0]?.startsWith("/ip")) {
      parts.pop();
    }
    return parts.length > 0 ? [parts.join("")] : [];
  } catch {
    return [];
  }
}

/** Skips a component's code and its length, which are varints. */
function afterHeader(component: Uint8Array): Uint8Array {
  const skipVarint = (bytes: Uint8Array) => bytes.subarray(bytes.findIndex((byte) => byte < 0x80) + 1);
  return skipVarint(skipVarint(component));
}

function escaped(path: Uint8Array): string {
  return Array.from(path, (byte) => {
    const char = String.fromCharCode(byte);
    return /[\w.~-]/.test(char) ? char : `%${toHex(Uint8Array.of(byte)).toUpperCase()}`;
  }).join("");
}

const webAddress = /^\/(?:ip4|ip6|dns[46]?)\/([\w.:-]+)\/tcp\/(\d+)\/(http|https|tls\/http)(?:\/http-path\/([^/]+))?$/;

function urlOf(address: string): string[] {
  const [, host, port, layers, path = ""] = webAddress.exec(address) ?? [];
  if (!host || /%3F|%23/.test(path)) {
    return [];
  }
  try {
    const origin = `${layers === "http" ? "http" : "https"}://${host.includes(":") ? `[${host}]` : host}:${port}`;
    return [new URL(`${origin}/${pathIn(path)}`).href];
  } catch {
    return [];
  }
}

/** Undoes a multiaddr's escapes of what a URL's path may have. A URL's parser would change or drop some other bytes. */
function pathIn(text: string): string {
  return text.replace(/%[0-7][0-9A-F]/g, (code) => {
    const char = decodeURIComponent(code);
    return /[!$&'()*+,;=:@/%[\]]/.test(char) ? char : code;
  });
}
