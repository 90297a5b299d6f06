// Reads one page from all gateways, by the rules in docs/protocol/gateways.md. It is Go's internal/via/page.go.
import { ask, examine, pageSize, type Question, rankOf, type Testimony, type Transport } from "./gateway.js";
import { accept, type Marks } from "./marks.js";
import { isLive, skew, supersedes, type Verifier, type Version } from "./record.js";

/** All that a lookup goes by. */
export interface Setting {
  readonly gateways: readonly string[];
  readonly verifier: Verifier;
  readonly marks: Marks;
  readonly transport: Transport;
  readonly now: () => number;
}

export interface Page {
  readonly versions: Version[];
  /** The rank after which the next page begins, if there is one. */
  readonly after?: bigint | undefined;
  /** Why the versions are unconfirmed, if they are. */
  readonly doubt?: Doubt | undefined;
}

export interface Doubt {
  readonly reason: string;
  readonly detail: string;
}

export const justExpired: Doubt = {
  reason: "just_expired",
  detail: "A record has only just expired, and its renewal may be on its way.",
};

/** A gateway that is late has this share of the time for its page. The rest is for asking the others about it. */
const firstShare = 0.7;

export class Hearing {
  #pages: Testimony[] = [];
  readonly #newest = new Map<string, Version>();
  readonly #ahead = new Set<Version>();

  constructor(
    readonly setting: Setting,
    readonly question: Question,
    readonly signal: AbortSignal | undefined,
  ) {}

  /** Takes two rounds at most. The second is needed only if some gateway has not listed an owner on the page. */
  async read(limit: number, time: number): Promise<Page> {
    const deadline = performance.now() + time;
    const first = await this.#askAll(
      this.setting.gateways.map(() => this.question),
      time * firstShare,
    );
    this.#pages = first.filter((t) => t !== undefined);
    const { owners, after } = this.#choose(limit);
    const open = this.#pages.map((t) => this.#openQuestion(t, owners));
    const second = await this.#askAll(open, deadline - performance.now());
    this.#pages.forEach((t, i) => {
      if (second[i]?.failure) {
        t.failure = second[i].failure;
      }
    });
    return this.#conclude(owners, after);
  }

  async #askAll(questions: (Question | undefined)[], time: number): Promise<(Testimony | undefined)[]> {
    const { gateways, transport, verifier, now } = this.setting;
    this.signal?.throwIfAborted();
    const asking = new AbortController();
    const stop = () => asking.abort();
    const timer = setTimeout(stop, time);
    this.signal?.addEventListener("abort", stop);
    // Nothing is verified until all have answered, since that would keep the others' answers waiting.
    const replies = await Promise.all(
      questions.map((q, i) => q && ask(transport, gateways[i] ?? "", q, asking.signal)),
    );
    clearTimeout(timer);
    stop();
    this.signal?.removeEventListener("abort", stop);
    this.signal?.throwIfAborted();
    const heard = questions.map((q, i) => q && replies[i] && examine(replies[i], q, verifier, now()));
    for (const t of heard) {
      for (const v of t ? [...t.listed, ...t.ended] : []) {
        if (supersedes(v, this.#newest.get(v.tag))) {
          this.#newest.set(v.tag, v);
        }
        if (t?.ahead.includes(v)) {
          this.#ahead.add(v);
        }
      }
    }
    return heard;
  }

  #choose(limit: number): { owners: string[]; after: bigint | undefined } {
    // The gateways take turns, so liars cannot crowd out the honest one's owners.
    const inTurn = Array.from({ length: pageSize }, (_, place) =>
      this.#pages.flatMap((t) => t.listed[place]?.tag ?? []),
    );
    const listed = [...new Set(inTurn.flat())];
    if (this.question.after === 0n) {
      const live = listed.filter((tag) => this.#isLive(tag));
      const more = live.length > limit || this.#pages.some((t) => t.more);
      return { owners: live.slice(0, limit), after: more ? 1n : undefined };
    }
    // An honest gateway's later page is full or is the last, so the lowest ranks of all pass over none of its owners.
    const rank = (tag: string) => rankOf(this.question.salt, tag);
    const owners = listed.sort((a, b) => Number(rank(a) - rank(b))).slice(0, limit);
    const last = listed.length > limit || listed.length === pageSize ? owners.at(-1) : undefined;
    return { owners, after: last === undefined ? undefined : rank(last) };
  }

  /** Asks a gateway about the live owners that it has not listed. Its lookup has settled only those that it has. */
  #openQuestion(t: Testimony, chosen: string[]): Question | undefined {
    const spoken = new Set(t.listed.map((v) => v.tag));
    const owners = chosen.filter((tag) => this.#isLive(tag) && !spoken.has(tag));
    return t.failure || owners.length === 0 ? undefined : { ...this.question, owners };
  }

  #isLive(tag: string): boolean {
    const newest = this.#newest.get(tag);
    return newest !== undefined && isLive(newest, this.setting.now());
  }

  async #conclude(owners: string[], after: bigint | undefined): Promise<Page> {
    const live = owners.filter((tag) => this.#isLive(tag)).flatMap((tag) => this.#newest.get(tag) ?? []);
    const ended = [...this.#newest.values()].filter((v) => !live.includes(v) && !this.#isLive(v.tag));
    const takeable = [...live, ...ended].filter((v) => !this.#ahead.has(v));
    const accepted = await accept(this.setting.marks, this.setting.verifier.network, takeable);
    const versions = accepted.filter((v) => live.includes(v));
    const doubt = this.#doubt();
    // An owner whose record we cannot take may well be there. So no cursor may end or pass over it: a first page gets
    // one that begins at the lowest rank, and a later page is not settled.
    const lacksOwner = versions.length < live.length;
    const hasMore = versions.length > 0 || after !== undefined;
    if (doubt || (hasMore && !lacksOwner)) {
      return { versions, after, doubt };
    }
    if (hasMore && this.question.after === 0n) {
      return { versions, after: 1n };
    }
    if (live.length === 0) {
      // A record that a gateway has called live, and that has only just expired by our clock, may have been renewed.
      const listed = this.#pages.flatMap((t) => t.listed);
      const isNewest = (v: Version) => !supersedes(this.#newest.get(v.tag) ?? v, v);
      const hasLapsed = listed.some((v) => isNewest(v) && isLive(v, this.setting.now() - skew));
      return { versions, doubt: hasLapsed ? justExpired : undefined };
    }
    if (live.some((v) => this.#ahead.has(v))) {
      return {
        versions,
        doubt: { reason: "wrong_clock", detail: "The records are dated far ahead of this device's clock." },
      };
    }
    return {
      versions,
      doubt: { reason: "newer_version", detail: "The gateways have only older versions than have been seen here." },
    };
  }

  /** A gateway that is caught lying is not the honest one. Any other that has not answered may be. */
  #doubt(): Doubt | undefined {
    const failures = this.#pages.flatMap(({ failure }, i) =>
      failure ? [{ ...failure, at: this.setting.gateways[i] }] : [],
    );
    if (failures.length < this.#pages.length && failures.every((f) => f.lied)) {
      return undefined;
    }
    const reason = failures.find((f) => f.reason)?.reason ?? "gateways_silent";
    return {
      reason,
      detail: `Not every gateway has answered. ${failures.map((f) => `${f.at}: ${f.detail}.`).join(" ")}`,
    };
  }
}
