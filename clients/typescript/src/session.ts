// A reservation that follows one screen's wishes, on Ensure. docs/coding/clients.md has the rules that every client follows.

import { setTimeout as delay } from "node:timers/promises";
import { addressCount, callAt, CallError, type Client } from "./client.js";
import type { EnsureResponse, Option, Rejection, Reservation, Terms } from "./messages.js";
import { now, SLEW } from "./stopwatch.js";

const WAKE_CHECK_MS = 100; // No wait is longer, since a timer does not count a suspension.
const DRIFT = 1.001; // Two clocks may run apart by this much.
const LEAP = 2n ** 32n; // Calls that a box made before its restart may yet arrive, with sequences up to this far above the edge's.
const AGE = 2n ** 42n; // No clock is so many milliseconds behind.
const LOOKS = 3; // Late calls of its own may get in the way of a wish so often.
const NOT_OURS = ["ID_IN_USE", "OUTDATED"];
const OVER = [...NOT_OURS, "ID_ENDED", "MAYBE_LOST"];

/** The edge has no room for a wish. */
export class RejectedError extends Error {
  override name = "RejectedError";
  readonly reason: string;

  constructor(readonly rejection: Rejection) {
    super(`${rejection.reason} on "${rejection.link}"`);
    this.reason = rejection.reason;
  }

  /** Asking again may succeed within moments. */
  get transient(): boolean {
    return ["REASON_QUOTA_ON_ITS_WAY", "REASON_CATCHING_UP", "REASON_REJECTED_BEFORE"].includes(this.reason);
  }
}

type Failure = CallError | RejectedError;

/** A call has none if the wish ends first. */
type Answer = EnsureResponse | CallError | undefined;

/** What may flow now. Without playing, nothing may. */
export interface Status {
  playing?: Terms;
  /** It shows the option that was taken. It is absent if only advice lets the wish play. */
  reservation?: Reservation;
  /** The edge would have rejected the wish, but does not enforce that. */
  advice?: Rejection;
  /** This is why a wish has failed, or been lost. */
  error?: CallError | RejectedError;
  /** The session is asking for a wish, and another status will follow. */
  trying?: boolean;
}

export interface SessionOptions {
  /** The default is 90,000. */
  ttlMs?: number;
  /** A new wish is asked for until this is over. The default is 5,000. */
  patienceMs?: number;
}

/** The highest rate of the wish's options that a reservation has room for, or zero. */
function coveredRate(held: Reservation, wish: Terms): number {
  const sorted = (links: string[] = []) => JSON.stringify([...links].sort());
  const rates = (wish.options?.length ? wish.options : [{}]).map((option: Option) => {
    const route = option.path || option.links?.length ? option : wish;
    const kbps = Number(option.kbps || wish.kbps || 0);
    const sameRoute = route.path ? held.path === route.path : sorted(held.links) === sorted(route.links);
    return sameRoute && held.group === (option.group || wish.group || "") && held.kbps >= kbps ? kbps : 0;
  });
  return Math.max(...rates);
}

const sameOwner = (a: Terms, b: Terms): boolean => (a.owner ?? "") === (b.owner ?? "");

const mayBeFor = (held: Reservation, wish: Terms): boolean => sameOwner(held, wish) && coveredRate(held, wish) > 0;

const sameHolder = (a: Terms, b: Terms): boolean => (["class", "owner", "tenant"] as const).every((f) => (a[f] ?? "") === (b[f] ?? ""));

/** When the reservation that an answer shows ends, at the earliest. */
const endOf = (answer: EnsureResponse, sent: number): number => sent + parseFloat(answer.expiresIn ?? "0") * 1000 * (1 - SLEW);

const duration = (ms: number): string => `${(ms / 1000).toFixed(3)}s`;

/**
 * Keeps the latest wish reserved under one id, and tells onChange what may flow.
 * onChange runs before the next call to the edge, so it must stop the stream before it returns.
 */
export class Session {
  readonly #client: Client;
  readonly #id: string;
  readonly #onChange: (status: Status) => void;
  readonly #ttl: number;
  readonly #patience: number;
  readonly #timeout: number;
  readonly #ended: Promise<void>;
  #wake = (): void => undefined;
  #latest?: Terms; // It has yet to be taken up.
  #closed = false;
  #status: Status = {};
  #played?: Terms; // A change that fails goes back to this.
  #sequence = 0n;
  #ours = false; // The id may be live by this session's doing,
  #asked: Terms = {}; // for this wish.
  #heldUntil = -Infinity; // An answer has shown that it is, for so long
  #edge = ""; // and at this edge.
  #misses = 0; // So many renewals in a row have failed. That edge and the subscriber's take turns, at every address.
  #former?: Terms; // This wish had another holder. A late call or a lost disk may bring it back.
  #unwished = false; // The last answer showed the id as live with other terms, which the call has renewed.
  #booked = -Infinity; // The booking's end by the stopwatch,
  #expiry = Infinity; // and as the edge states it.
  #until = -Infinity; // The wish is given up then.
  #moved = false; // It has freed room at another edge, which takes a moment to reach this one.
  #first?: Reservation; // This was the first answer to it that showed the present links.

  constructor(client: Client, id: string, onChange: (status: Status) => void, { ttlMs = 90_000, patienceMs = 5000 }: SessionOptions = {}) {
    if (!(ttlMs > 0)) throw new RangeError("the ttl must be above zero");
    this.#client = client;
    this.#id = id;
    this.#onChange = onChange;
    this.#ttl = ttlMs;
    this.#patience = patienceMs;
    this.#timeout = Math.min(2000, ttlMs / 6);
    this.#ended = this.#run();
  }

  /** States a new wish, and returns at once. The last one wins. */
  tune(wish: Terms): void {
    if (this.#closed) throw new Error("the session has been released");
    this.#latest = structuredClone(wish);
    this.#wake();
  }

  /** Stops the stream, and ends the session. If the edge cannot be told within the patience, the reservation expires. */
  release(): Promise<void> {
    this.#closed = true;
    this.#wake();
    return this.#ended;
  }

  async #run(): Promise<void> {
    while (!this.#closed) {
      await this.#sleep(Infinity);
      let wish = this.#latest;
      let error: Failure | undefined;
      this.#latest = undefined;
      while (wish && !this.#interrupted()) {
        this.#report({ error, trying: true });
        error = await this.#keep(wish).catch((fault) => new CallError("internal", "INTERNAL", `the edge's answer cannot be read: ${fault}`));
        if (error && (this.#status.playing || this.#played === wish || OVER.includes(error.reason))) this.#played = undefined;
        wish = error && this.#played;
      }
      if (error) {
        if (!this.#status.playing) await this.#dropUnwished(); // The caller may answer the error with another wish, and would do so each time.
        this.#report({ error });
        await this.#dropUnwished();
      }
    }
    if (this.#status.playing || this.#status.trying) this.#report({});
    await this.#release();
  }

  /** Asks for a wish, and renews it. It returns why that has ended, or nothing if the caller has ended it. */
  async #keep(wish: Terms): Promise<Failure | undefined> {
    this.#unbook();
    this.#until = now() + this.#patience;
    this.#moved = false;
    this.#first = undefined;
    let error: Failure | undefined;
    let looks = 0;
    if (this.#ours && !sameHolder(this.#asked, wish)) this.#former = this.#asked;
    while (now() < this.#until && !this.#interrupted()) {
      const sent = now();
      const overdue = error?.reason === "OVERDUE" && !this.#status.playing;
      // Its old reservation is in the way after a blackout, or if that has another holder. Nothing flows on it.
      const clears = this.#ours && (overdue || (this.#holdingEdge() !== undefined && !sameHolder(this.#asked, wish)));
      let answer = await (clears ? this.#clear(overdue) : this.#ensure(wish, this.#sequence));
      if (answer instanceof CallError && answer.reason === "ID_IN_USE" && (!this.#played || this.#former) && looks < LOOKS) {
        answer = await this.#look(wish, answer);
        if (!(answer instanceof CallError)) {
          looks++;
          continue;
        }
      }
      if (!answer) break;
      if (clears && !(answer instanceof CallError && answer.transient)) {
        this.#ours = false;
        this.#heldUntil = -Infinity;
        continue;
      }
      if (!(answer instanceof CallError) && answer.outdated && !this.#played) {
        this.#sequence = BigInt(answer.sequence ?? 0) + LEAP; // This box has restarted, with a clock that is behind.
        continue;
      }
      error = answer instanceof CallError ? answer : this.#weigh(wish, answer, sent);
      if (error) {
        this.#ours = !NOT_OURS.includes(error.reason);
        if (OVER.includes(error.reason)) this.#heldUntil = -Infinity;
        if (overdue && error.reason === "OVERDUE") this.#sequence += AGE; // The Release was below the edge's, which this error does not show.
        const passing = error.transient || (this.#moved && error instanceof RejectedError);
        if (OVER.includes(error.reason) || (!this.#status.playing && !passing)) return error;
      }
      await this.#sleep(Math.min(now() + this.#pause(error), this.#until));
    }
    if (now() < this.#until) return undefined;
    return error ?? new CallError("deadline_exceeded", "TIMED_OUT", "the edge did not answer in time");
  }

  #pause(error?: Failure): number {
    if (!error) return Math.min((this.#until - now()) / 3, this.#status.advice ? 10_000 : Infinity);
    const least = error instanceof CallError ? this.#timeout / 8 : 20;
    return Math.max(least, (this.#booked - now()) / 8) * (1 + Math.random()); // Boxes that fail together must not return together.
  }

  #weigh(wish: Terms, answer: EnsureResponse, sent: number): Failure | undefined {
    if (answer.outdated) return new CallError("aborted", "OUTDATED", "another caller is using the id");
    let held = answer.admitted ?? answer.standing;
    const rate = held ? coveredRate(this.#asFirstNamed(held), wish) : 0;
    this.#unwished = held !== undefined && !rate;
    if (held && rate && rate < held.kbps) {
      held = { ...held, kbps: rate };
      this.#raiseSequence(); // A lower rate has been rejected, and a repeat is not weighed again.
    }
    if (held) this.#heldUntil = endOf(answer, sent);
    else if (!answer.rejected?.earlierMayBeLive) this.#heldUntil = -Infinity;
    if (held && !this.#unwished) {
      this.#book(held, this.#heldUntil - this.#timeout / 4);
    } else if (held || this.#booked <= now() || (answer.rejected && !answer.rejected.earlierMayBeLive)) {
      held = undefined;
      this.#unbook();
    }
    if (answer.rejected?.advisory) {
      this.#until = Math.max(this.#booked, sent + this.#ttl);
      this.#play({ playing: wish, reservation: held, advice: answer.rejected });
      return undefined;
    }
    const rejected = answer.rejected && new RejectedError(answer.rejected);
    if (this.#booked > now()) {
      this.#until = this.#booked;
      this.#play({ playing: wish, reservation: held ?? this.#status.reservation });
      return rejected;
    }
    if (this.#status.playing) {
      this.#until = this.#status.advice && rejected?.transient ? Math.min(this.#until, now() + this.#patience) : -Infinity;
    }
    return rejected ?? new CallError("aborted", "NOT_HELD", "the id does not hold the wish");
  }

  /** Links may be renamed while a wish plays, but their key stays. */
  #asFirstNamed(held: Reservation): Reservation {
    if (!this.#first?.linksKey || this.#first.linksKey !== held.linksKey) this.#first = held;
    return { ...held, links: this.#first.links };
  }

  #book(held: Reservation, until: number): void {
    // An edge that was frozen grants less than it thinks, so the booking moves no further than the stated expiry has.
    const expiry = Date.parse(held.expiresAt);
    this.#booked = expiry >= this.#expiry ? Math.min(until, this.#booked + (expiry - this.#expiry) * DRIFT) : until;
    this.#expiry = expiry;
  }

  /** The edge does not weigh a repeat again, so a wish that it does not hold needs a new sequence. */
  #unbook(): void {
    this.#booked = -Infinity;
    this.#expiry = Infinity;
    this.#raiseSequence();
  }

  #raiseSequence(): void {
    const time = BigInt(Date.now());
    this.#sequence = time > this.#sequence ? time : this.#sequence + 1n;
  }

  #play(status: Status): void {
    const shown = ({ reservation: held, advice }: Status) => JSON.stringify([held?.path, held?.group, held?.kbps, advice?.reason]);
    this.#played = status.playing;
    if (!this.#status.playing || shown(status) !== shown(this.#status)) this.#report(status);
  }

  #report(status: Status): void {
    this.#status = status;
    try {
      this.#onChange(status);
    } catch (error) {
      process.emitWarning(`onChange has failed: ${String(error)}`);
    }
  }

  #holdingEdge(): string | undefined {
    return now() < this.#heldUntil ? this.#edge : undefined;
  }

  #request(wish: Terms, sequence: bigint): object {
    const wait = duration(Math.min(200, this.#timeout / 2));
    return { ...wish, id: this.#id, sequence: String(sequence), ttl: duration(this.#ttl), wait };
  }

  /** A renewal goes to the edge that holds the reservation, and a new wish to the one that serves the subscriber now. */
  async #ensure(wish: Terms, sequence: bigint): Promise<Answer> {
    this.#ours = true;
    this.#asked = wish;
    const request = this.#request(wish, sequence);
    const holding = this.#status.playing && this.#holdingEdge();
    const at = holding && Math.floor(this.#misses / this.#client[addressCount]) % 2 ? undefined : holding;
    const reply = await this.#ask(() => this.#client[callAt]<EnsureResponse>(at, "Ensure", request, this.#timeout));
    this.#misses = holding && reply instanceof CallError ? this.#misses + 1 : 0;
    if (!reply || reply instanceof CallError) return reply;
    const passes = reply.answer.admitted ?? reply.answer.rejected?.advisory;
    if (!reply.edge || (this.#holdingEdge() || reply.edge) === reply.edge || (holding && passes)) {
      this.#edge = reply.edge;
      return reply.answer;
    }
    if (holding) {
      this.#raiseSequence(); // A repeat is not weighed again.
      return new CallError("unavailable", "UNAVAILABLE", "its edge does not renew it, and the subscriber's new one has no room");
    }
    await this.#clear(); // The subscriber has moved, and what it has left behind may have been in the way.
    this.#heldUntil = -Infinity;
    this.#moved = true;
    return this.#ensure(wish, this.#sequence);
  }

  /** The id may be this box's own, with another holder. An Ensure that is outdated has the edge show that. */
  async #look(wish: Terms, inUse: CallError): Promise<Answer> {
    const sent = now();
    const answer = await this.#ensure(wish, 1n);
    if (answer instanceof CallError || !answer?.standing) return answer;
    const old = answer.standing;
    if (!sameOwner(old, wish) && !(this.#former && mayBeFor(old, this.#former))) return inUse;
    this.#asked = { ...wish, class: old.class, owner: old.owner };
    this.#heldUntil = endOf(answer, sent);
    this.#raiseSequence();
    return answer;
  }

  /** Nothing flows on it, and each wish that fails would renew it. */
  async #dropUnwished(): Promise<void> {
    if (!this.#ours || !this.#unwished || this.#interrupted()) return;
    this.#until = now() + this.#timeout;
    await this.#clear();
  }

  #clear(overdue = false): Promise<Answer> {
    this.#unwished = false;
    const release = this.#releaser(overdue);
    this.#raiseSequence(); // A late copy must not end what follows.
    return this.#ask(release);
  }

  async #ask<T>(call: () => Promise<T>): Promise<T | CallError | undefined> {
    let answer: T | CallError | undefined;
    void (async () => {
      try {
        answer = await call();
      } catch (error) {
        answer = error instanceof CallError ? error : new CallError("invalid_argument", "INVALID_REQUEST", String(error));
      }
      this.#wake();
    })();
    await this.#sleep(this.#until, () => answer !== undefined);
    return now() < this.#until && !this.#interrupted() ? answer : undefined;
  }

  /** Returns a call that releases the id. It looks first, unless an answer has shown that the id is this session's or overdue. */
  #releaser(overdue = false): () => Promise<object> {
    const [at, wish, sequence] = [this.#holdingEdge(), this.#asked, String(this.#sequence)];
    const name = { id: this.#id, tenant: wish.tenant };
    const mayBeOurs = async (): Promise<boolean> => {
      try {
        const { reservation } = await this.#client.call<{ reservation: Reservation }>("Get", name, this.#timeout);
        if (!mayBeFor(reservation, wish)) return false;
        // Only an Ensure tells whether Reserve has made it, by ID_IN_USE. With this sequence it changes nothing.
        return Boolean((await this.#client.call<EnsureResponse>("Ensure", this.#request(wish, 1n), this.#timeout)).outdated);
      } catch (error) {
        if (error instanceof CallError && (error.code === "not_found" || error.reason === "OVERDUE")) return true;
        throw error;
      }
    };
    return async () => {
      if (at === undefined && !overdue && !(await mayBeOurs())) return {};
      return (await this.#client[callAt]<object>(at, "Release", { ...name, sequence }, this.#timeout)).answer;
    };
  }

  async #release(): Promise<void> {
    for (const end = now() + this.#patience; this.#ours && now() < end; await delay(this.#timeout / 8)) {
      try {
        await this.#releaser()();
        return;
      } catch (error) {
        if (!(error instanceof CallError && error.transient)) return;
      }
    }
  }

  #interrupted(): boolean {
    return this.#closed || this.#latest !== undefined;
  }

  async #sleep(end: number, done = (): boolean => false): Promise<void> {
    while (now() < end && !this.#interrupted() && !done()) {
      let timer: NodeJS.Timeout | undefined;
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
        if (end < Infinity) timer = setTimeout(resolve, Math.min(end - now(), WAKE_CHECK_MS));
      });
      clearTimeout(timer);
    }
  }
}
