import { type IDBPDatabase, openDB } from "idb";
import { BaseClient, type ClientOptions } from "./client.js";
import { viaFetch } from "./gateway.js";
import type { Marks } from "./marks.js";

export * from "./common.js";

/** Looks up records through public gateways, and trusts none of them. */
export class Client extends BaseClient {
  constructor(options: ClientOptions) {
    super(options, options.marks ?? browserMarks(), viaFetch);
  }
}

/** Returns marks in IndexedDB, which all of a site's tabs share. */
export function browserMarks(database = "lanternway"): Marks {
  let opening: Promise<IDBPDatabase> | undefined;
  return {
    async raise(marks) {
      opening ??= openDB(database, 1, { upgrade: (db) => void db.createObjectStore("marks") });
      const transaction = (await opening).transaction("marks", "readwrite", { durability: "strict" });
      const raise = async ([name, seq]: [string, bigint]) => {
        const had: bigint = (await transaction.store.get(name)) ?? 0n;
        if (seq > had) {
          await transaction.store.put(seq, name);
        }
        return [name, seq > had ? seq : had] as const;
      };
      const [highest] = await Promise.all([Promise.all([...marks].map(raise)), transaction.done]);
      return new Map(highest);
    },
  };
}
