import { mkdir, open, readFile } from "node:fs/promises";
import { type Agent, get as getHTTP, type IncomingMessage } from "node:http";
import { get as getHTTPS } from "node:https";
import { homedir } from "node:os";
import { join } from "node:path";
import { HttpProxyAgent } from "http-proxy-agent";
import { HttpsProxyAgent } from "https-proxy-agent";
import { getProxyForUrl } from "proxy-from-env";
import { BaseClient, type ClientOptions } from "./client.js";
import { networkHeader, type Transport } from "./gateway.js";
import type { Marks } from "./marks.js";
import { SocksAgent } from "./socks.js";

export * from "./common.js";

/** Looks up records through public gateways, and trusts none of them. It uses the proxy that the environment names. */
export class Client extends BaseClient {
  constructor(options: ClientOptions) {
    super(options, options.marks ?? folderMarks(), throughProxies());
  }
}

/** Node's own fetch ignores the environment's proxies, which would give away a reader who relies on Tor. */
function throughProxies(): Transport {
  const agents = new Map<string, Agent | undefined>();
  return async (text, signal) => {
    const url = new URL(text);
    if (!agents.has(url.origin)) {
      agents.set(url.origin, agentFor(url));
    }
    const options = { agent: agents.get(url.origin), signal, headers: { "User-Agent": "lanternway" } };
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      // An agent that is still connecting does not heed the signal.
      signal.addEventListener("abort", () => reject(signal.reason), { once: true });
      (url.protocol === "https:" ? getHTTPS : getHTTP)(url, options, resolve).on("error", reject);
    });
    return { status: response.statusCode ?? 0, network: String(response.headers[networkHeader] ?? ""), body: response };
  };
}

function agentFor(url: URL): Agent | undefined {
  // Whoever has set a proxy for one scheme does not expect a link to lead around it by the other.
  const [other, port] = url.protocol === "https:" ? ["http", 443] : ["https", 80];
  const proxy = getProxyForUrl(url.href) || getProxyForUrl(`${other}://${url.hostname}:${url.port || port}`);
  if (proxy === "") {
    return undefined;
  }
  if (proxy.startsWith("socks")) {
    return new SocksAgent(new URL(proxy));
  }
  return new (url.protocol === "https:" ? HttpsProxyAgent : HttpProxyAgent)(proxy, { keepAlive: true });
}

/** Returns marks in a folder. Its 256 files are only ever added to, so any number of programs can share it. */
export function folderMarks(folder = defaultFolder()): Marks {
  const read = async (file: string) => {
    const text = await readFile(join(folder, file), "utf8").catch((error: NodeJS.ErrnoException) => {
      return error.code === "ENOENT" ? "" : Promise.reject(error);
    });
    const highest = new Map<string, bigint>();
    // A line that a crash has cut short lacks its semicolon.
    for (const [, name = "", digits = ""] of text.matchAll(/^([0-9a-f]{32}) (\d+);$/gm)) {
      highest.set(name, max(BigInt(digits), highest.get(name)));
    }
    return highest;
  };
  const append = async (file: string, lines: string) => {
    await mkdir(folder, { recursive: true, mode: 0o700 });
    const handle = await open(join(folder, file), "a", 0o600);
    try {
      await handle.appendFile(lines);
      await handle.sync();
    } finally {
      await handle.close();
    }
  };
  return {
    async raise(marks) {
      const raise = async ([name, seq]: [string, bigint]) => {
        const file = name.slice(0, 2);
        const known = await read(file);
        const had = known.get(name) ?? 0n;
        if (seq <= had) {
          return [name, had] as const;
        }
        await append(file, `\n${name} ${seq};\n`);
        if (known.size === 0) {
          await syncFolder(folder);
        }
        return [name, max(seq, (await read(file)).get(name))] as const;
      };
      return new Map(await Promise.all([...marks].map(raise)));
    },
  };
}

function max(a: bigint, b = 0n): bigint {
  return a > b ? a : b;
}

/** Makes a new file's name durable. Windows does that by itself, and cannot open a folder. */
async function syncFolder(folder: string): Promise<void> {
  if (process.platform !== "win32") {
    const handle = await open(folder, "r");
    await handle.sync().finally(() => handle.close());
  }
}

function defaultFolder(): string {
  const { LOCALAPPDATA, XDG_DATA_HOME } = process.env;
  const usual = join(homedir(), process.platform === "darwin" ? "Library/Application Support" : ".local/share");
  return join(LOCALAPPDATA || XDG_DATA_HOME || usual, "lanternway-js");
}
