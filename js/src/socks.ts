// As much of SOCKS 5 (RFC 1928) as Tor needs. The usual library would take a third of this package's size.
import { once } from "node:events";
import type { ClientRequest } from "node:http";
import { connect, isIP, type Socket } from "node:net";
import { connect as connectTLS } from "node:tls";
import { Agent, type AgentConnectOpts } from "agent-base";

const [version, noPassword, dial, byName] = [5, 0, 1, 3];
/** How long a proxy has to connect, which through Tor can be seconds. */
const patience = 10_000;

/** Connects through a proxy that asks for no password. The proxy resolves the gateway's name. */
export class SocksAgent extends Agent {
  constructor(readonly proxy: URL) {
    super({ keepAlive: true });
  }

  async connect(_: ClientRequest, to: AgentConnectOpts): Promise<Socket> {
    const host = to.host ?? "";
    const socket = connect(Number(this.proxy.port || 1080), this.proxy.hostname.replace(/[[\]]/g, ""));
    const timer = setTimeout(() => socket.destroy(new Error("the proxy does not answer")), patience);
    try {
      socket.write(Uint8Array.of(version, 1, noPassword));
      await expectConsent(socket);
      const name = Buffer.from(host);
      socket.write(Uint8Array.of(version, dial, 0, byName, name.length, ...name, to.port >> 8, to.port & 0xff));
      await expectConsent(socket);
      // The rest of the reply is an address of the proxy's own, and a port.
      const [, kind] = await take(socket, 2);
      const size = kind === byName ? (await take(socket, 1)).readUInt8() : kind === 1 ? 4 : 16;
      await take(socket, size + 2);
    } catch (error) {
      socket.destroy();
      throw error;
    } finally {
      clearTimeout(timer);
    }
    return to.secureEndpoint ? connectTLS({ socket, host, ...(!isIP(host) && { servername: host }) }) : socket;
  }
}

async function expectConsent(socket: Socket): Promise<void> {
  const [spoken, refusal] = await take(socket, 2);
  if (spoken !== version || refusal !== 0) {
    throw new Error(`the proxy refuses, with the code ${refusal}`);
  }
}

async function take(socket: Socket, size: number): Promise<Buffer> {
  for (;;) {
    const bytes: Buffer | null = socket.read(size);
    if (bytes?.length === size) {
      return bytes;
    }
    if (bytes || socket.readableEnded || socket.destroyed) {
      throw new Error("the proxy has hung up");
    }
    const waiting = new AbortController();
    const events = ["readable", "close"].map((event) => once(socket, event, { signal: waiting.signal }));
    await Promise.race(events).finally(() => waiting.abort());
  }
}
