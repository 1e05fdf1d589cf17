// The plain calls, as JSON over HTTP.

import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { isIPv4 } from "node:net";
import { text } from "node:stream/consumers";
import { checked, type Credential, follow } from "./credential.js";
import type * as api from "./messages.js";

const EDGE = "Headroom-Edge";
const SUBSCRIBER = "Headroom-Subscriber";
const JSON_TYPE = { "Content-Type": "application/json" };
const TRANSIENT = ["unavailable", "deadline_exceeded", "internal", "canceled", "unknown"];
const CODES = [
  ...TRANSIENT,
  ...["invalid_argument", "not_found", "already_exists", "permission_denied", "resource_exhausted", "failed_precondition"],
  ...["aborted", "out_of_range", "unimplemented", "data_loss", "unauthenticated"],
];

/** A call has failed. Go by the reason, such as "ID_ENDED". A rejection is an answer, and no error. */
export class CallError extends Error {
  override name = "CallError";

  constructor(
    readonly code: string,
    readonly reason: string,
    message: string,
  ) {
    super(`${reason}: ${message}`);
  }

  /** The same call may succeed later, and this attempt may have taken effect. */
  get transient(): boolean {
    return this.reason === "OVERLOADED" || TRANSIENT.includes(this.code);
  }
}

/** No connection could be made. */
class UnsentError extends CallError {}

interface ErrorBody {
  code?: string;
  message?: string;
  details?: ({ debug?: { reason?: string } } | null)[];
}

function readAnswer(status: number | undefined, body: string): object {
  let answer: ErrorBody | null = null;
  try {
    answer = JSON.parse(body) as ErrorBody | null;
  } catch {
    // A proxy has answered.
  }
  if (typeof answer === "object" && answer && status === 200) return answer;
  if (!answer?.code || !CODES.includes(answer.code)) {
    throw new CallError("unknown", "UNKNOWN", `HTTP status ${status} came with no answer of an edge's`);
  }
  throw new CallError(answer.code, answer.details?.[0]?.debug?.reason ?? "UNKNOWN", answer.message ?? "");
}

const isLoopback = (host: string): boolean => host === "localhost" || host === "[::1]" || (isIPv4(host) && host.startsWith("127."));

/** The edge is the one that has answered, if a gateway says which. */
export interface Reply<Answer> {
  answer: Answer;
  edge: string;
}

interface Lead {
  lead?: string;
  node?: { id: string; standby?: object };
  partner?: Lead["node"];
}

/** These name members of Client that are only for sessions. */
export const callAt = Symbol("callAt");
export const addressCount = Symbol("addressCount");

export interface ClientOptions extends Credential {
  /** These say which edge is meant, as a gateway needs. */
  edge?: string;
  subscriber?: string;
  /** For each address that a call tries. The default is 12,000. */
  timeoutMs?: number;
}

/** One node, and the connections to it. */
class Address {
  readonly #url: URL;
  readonly #protocol: typeof http | typeof https;
  readonly agent: http.Agent;

  constructor(
    address: string,
    public credential: () => Credential,
  ) {
    const url = (this.#url = new URL(address));
    if (!["http:", "https:"].includes(url.protocol) || url.pathname !== "/") {
      throw new TypeError(`${address} is not an address such as https://10.0.0.1:7101`);
    }
    this.#access();
    this.#protocol = url.protocol === "https:" ? https : http;
    this.agent = new this.#protocol.Agent({ keepAlive: true, maxFreeSockets: 8 });
  }

  #access(): { ca?: string; authorization: Record<string, string> } {
    const { token, ca } = this.credential();
    if (token && this.#url.protocol === "http:" && !isLoopback(this.#url.hostname)) {
      throw new TypeError(`refusing to send a token to ${this.#url.origin} without TLS: use https`);
    }
    return { ca, authorization: token ? { Authorization: `Bearer ${token}` } : {} };
  }

  async post(path: string, body: string, headers: Record<string, string>, timeoutMs: number): Promise<Reply<object>> {
    const { ca, authorization } = this.#access();
    const request = this.#protocol.request(this.#url, { method: "POST", path, headers: { ...headers, ...authorization }, agent: this.agent, ca });
    let sent = false;
    let late = false;
    const timer = setTimeout(() => {
      late = true;
      // A router that has forgotten this connection has forgotten the idle ones too.
      for (const idle of Object.values(this.agent.freeSockets).flat()) idle?.destroy();
      request.destroy(new Error("no answer came in time"));
    }, timeoutMs);
    request.on("finish", () => (sent = true));
    request.on("error", () => undefined); // The reading below fails too.
    try {
      const [response] = (await once(request.end(body), "response")) as [http.IncomingMessage];
      return { answer: readAnswer(response.statusCode, await text(response)), edge: String(response.headers[EDGE.toLowerCase()] ?? "") };
    } catch (error) {
      if (error instanceof CallError) throw error;
      const origin = this.#url.origin;
      if (!sent) throw new UnsentError("unavailable", "UNAVAILABLE", `cannot reach ${origin}: ${String(error)}`);
      if (late) throw new CallError("deadline_exceeded", "TIMED_OUT", `${origin} did not answer in time`);
      throw new CallError("unavailable", "UNAVAILABLE", `the connection to ${origin} broke: ${String(error)}`);
    } finally {
      clearTimeout(timer);
    }
  }
}

const isWrongEdge = (error: unknown): error is CallError => error instanceof CallError && error.reason === "WRONG_EDGE";

/** Returns undefined if the node does not lead, and "" if its answer leaves the edge open. */
async function edgeLedBy(address: Address, headers: Record<string, string>, timeoutMs: number): Promise<string | undefined> {
  const { lead, node, partner } = (await address.post("/headroom.v1.DirectoryService/GetLead", "{}", headers, timeoutMs)).answer as Lead;
  return Number(lead) ? ([node, partner].find((half) => half?.standby || !partner)?.id ?? "") : undefined;
}

/**
 * Calls one edge, or a gateway. It follows no redirect, and uses no proxy.
 *
 * Give both addresses of an edge that has a standby. A call goes on to the other if the first has done nothing with it.
 * After any other failure that may pass, the next call begins at the other.
 */
export class Client {
  readonly #addresses: Address[];
  readonly #headers: Record<string, string> = { ...JSON_TYPE };
  readonly #timeoutMs: number;
  #leader = 0;
  #edge?: string; // One of two addresses may pass to another edge. So unless the caller names the edge, the first leader to answer does.
  #home?: string; // If the caller names either, this is the edge that has answered first. Its name tells a moved address from a moved subscriber.

  constructor(addresses: string | string[], options: ClientOptions = {}) {
    const given = checked(options);
    this.#addresses = [addresses].flat().map((address) => new Address(address, () => given));
    if (this.#addresses.length === 0) throw new TypeError("give the edge's address");
    if (options.edge) this.#headers[EDGE] = options.edge;
    if (options.subscriber) this.#headers[SUBSCRIBER] = options.subscriber;
    this.#timeoutMs = options.timeoutMs ?? 12_000;
    if (options.edge || options.subscriber || this.#addresses.length === 1) this.#edge = "";
    if (!options.subscriber && (!options.edge || this.#addresses.length === 1)) this.#home = "";
  }

  /** Takes the token and the CA from a file such as the cluster's client.json, and again whenever that changes. */
  static fromCredential(addresses: string | string[], file: string, options: ClientOptions = {}): Client {
    const latest = follow(file);
    const client = new Client(addresses, { ...options, ...latest() });
    for (const address of client.#addresses) address.credential = latest;
    return client;
  }

  /** Calls any method of AdmissionService that is not a stream, or throws a CallError. */
  async call<Answer = unknown>(method: string, request: object, timeoutMs = this.#timeoutMs): Promise<Answer> {
    return (await this.#send<Answer>(method, request, this.#headers, timeoutMs)).answer;
  }

  get [addressCount](): number {
    return this.#addresses.length;
  }

  /** Given the edge of an earlier reply, the call reaches it again after the subscriber has moved. */
  async [callAt]<Answer>(edge: string | undefined, method: string, request: object, timeoutMs: number): Promise<Reply<Answer>> {
    if (!edge) {
      try {
        return await this.#send(method, request, this.#headers, timeoutMs);
      } catch (error) {
        if (edge === undefined || !isWrongEdge(error)) throw error;
      }
      edge = this.#home;
    }
    const headers = Object.fromEntries(Object.entries(this.#headers).filter(([name]) => name !== SUBSCRIBER));
    return this.#send(method, request, edge ? { ...headers, [EDGE]: edge } : headers, timeoutMs);
  }

  async #send<Answer>(method: string, request: object, headers: Record<string, string>, timeoutMs: number): Promise<Reply<Answer>> {
    const path = `/headroom.v1.AdmissionService/${method}`;
    const body = JSON.stringify(request);
    let refusal: CallError | undefined;
    for (let at = this.#leader, untried = this.#addresses.length; ; ) {
      try {
        return (await this.#post(this.#addresses[at] as Address, path, body, headers, timeoutMs)) as Reply<Answer>;
      } catch (error) {
        if (!(error instanceof CallError)) throw error;
        if (error.reason === "WRONG_EDGE" && this.#home === undefined) refusal = error; // No edge has answered yet, so the address may have passed.
        else if (!error.transient) throw error;
        this.#leader = at = (at + 1) % this.#addresses.length;
        if (!(error === refusal || error instanceof UnsentError || error.reason === "NOT_LEADER")) throw error;
        if (--untried === 0) throw refusal ?? error;
      }
    }
  }

  async #post(address: Address, path: string, body: string, headers: Record<string, string>, timeoutMs: number): Promise<Reply<object>> {
    if (this.#edge === undefined) await this.#learnEdge(address, timeoutMs);
    let reply: Reply<object>;
    try {
      reply = await address.post(path, body, this.#edge ? { ...headers, [EDGE]: this.#edge } : headers, timeoutMs);
    } catch (error) {
      if (!isWrongEdge(error) || !(this.#edge || (await this.#hasPassed(address, timeoutMs)))) throw error;
      throw new UnsentError("unavailable", "UNAVAILABLE", `an address has passed to another edge: ${error.message}`);
    }
    if (this.#home === undefined && !reply.edge) {
      const home = this.#headers[EDGE] ?? (await edgeLedBy(address, this.#headers, timeoutMs).catch(() => undefined)); // The next call asks again.
      this.#home ??= home;
    }
    return reply;
  }

  async #hasPassed(address: Address, timeoutMs: number): Promise<boolean> {
    if (!this.#home) return false;
    return edgeLedBy(address, { ...JSON_TYPE, [EDGE]: this.#home }, timeoutMs).then(() => false, isWrongEdge);
  }

  async #learnEdge(address: Address, timeoutMs: number): Promise<void> {
    try {
      this.#edge = (await edgeLedBy(address, this.#headers, timeoutMs)) ?? this.#edge;
    } catch (error) {
      if (error instanceof CallError && error.transient) throw new UnsentError(error.code, error.reason, error.message.replace(`${error.reason}: `, ""));
      // The call itself will show whether any other failure matters.
    }
  }

  ensure(request: api.EnsureRequest): Promise<api.EnsureResponse> {
    return this.call("Ensure", request);
  }

  reserve(request: api.ReserveRequest): Promise<api.Decision> {
    return this.call("Reserve", request);
  }

  extend(request: api.ExtendRequest): Promise<api.Decision> {
    return this.call("Extend", request);
  }

  modify(request: api.ModifyRequest): Promise<api.Decision> {
    return this.call("Modify", request);
  }

  async release(request: api.ReleaseRequest): Promise<void> {
    await this.call("Release", request);
  }

  async get(request: api.GetRequest): Promise<api.Reservation> {
    return (await this.call<{ reservation: api.Reservation }>("Get", request)).reservation;
  }

  /** Says that a request with this id is likely within a second, so that the edge fetches the quota. */
  async hint(request: api.HintRequest): Promise<void> {
    await this.call("Hint", request);
  }

  /** Closes the connections. */
  close(): void {
    for (const address of this.#addresses) address.agent.destroy();
  }
}
