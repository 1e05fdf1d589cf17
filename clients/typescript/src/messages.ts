// The API's messages, as they are in JSON. Durations are strings such as "90s", and so are 64-bit numbers.

/** One choice. What it leaves out comes from the request. */
export interface Option {
  path?: string;
  links?: string[];
  kbps?: number;
  group?: string;
}

/** What a reservation is to hold. The options come best first. */
export interface Terms extends Option {
  options?: Option[];
  class?: string;
  owner?: string;
  tenant?: string;
}

export interface HintRequest extends Omit<Terms, "options"> {
  id: string;
}

export interface EnsureRequest extends Terms {
  id: string;
  sequence: string;
  ttl: string;
  wait?: string;
}

export interface ReserveRequest extends Terms {
  id: string;
  ttl: string;
  wait?: string;
  revision?: string;
  linksKey?: string;
  pathLinks?: string[];
  madeAt?: string;
}

export interface GetRequest {
  id: string;
  tenant?: string;
}

export interface ExtendRequest extends GetRequest {
  ttl?: string;
  expiresAt?: string;
  revision?: string;
}

export interface ModifyRequest extends GetRequest, Option {
  options?: Option[];
  wait?: string;
  revision?: string;
  incarnation?: string;
}

export interface ReleaseRequest extends GetRequest {
  sequence?: string;
  revision?: string;
  note?: number;
}

export interface Reservation extends Required<Omit<Terms, "options">> {
  id: string;
  expiresAt: string;
  revision: string;
  unconfirmed: boolean;
  stranded: boolean;
  linksKey?: string;
  incarnation?: string;
}

export interface Rejection {
  reason: string;
  link: string;
  class: string;
  retryAfter?: string;
  limit?: string;
  edgeTime?: string;
  earlierMayBeLive?: boolean;
  advisory?: boolean;
}

/** It has one of admitted and rejected, unless an Ensure is outdated. */
export interface Decision {
  admitted?: Reservation;
  rejected?: Rejection;
  expiresIn?: string;
  outdated?: boolean;
}

export interface EnsureResponse extends Decision {
  standing?: Reservation;
  sequence?: string;
}
