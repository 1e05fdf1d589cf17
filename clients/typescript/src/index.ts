export { CallError, Client, type ClientOptions } from "./client.js";
export type * from "./messages.js";
export { RejectedError, Session, type SessionOptions, type Status } from "./session.js";
