// A box that does what each line of its input says, and prints each status. box_test.go has the forms.

import { createInterface } from "node:readline";
import { CallError, Client, type EnsureRequest, Session, type Status } from "headroom-client";

interface Settings {
  addresses: string[];
  credential: string;
  subscriber: string;
  id: string;
  ttlMs: number;
}

interface Order {
  do: "tune" | "off" | "ensure" | "reserve" | "extend" | "modify" | "get" | "release" | "hint";
  request: EnsureRequest;
}

const { addresses, credential, subscriber, id, ttlMs } = JSON.parse(process.argv[2]) as Settings;
const say = (fields: object) => console.log(JSON.stringify({ at: performance.timeOrigin + performance.now(), ...fields }));
const show = (s: Status) =>
  say({ playing: s.playing?.group, kbps: s.reservation?.kbps, advice: s.advice?.reason, error: s.error?.reason, trying: s.trying });

const client = credential ? Client.fromCredential(addresses, credential, { subscriber }) : new Client(addresses, { subscriber });
const session = new Session(client, id, show, { ttlMs });
for await (const line of createInterface(process.stdin)) {
  const order = JSON.parse(line) as Order;
  try {
    if (order.do === "tune") session.tune(order.request);
    else say({ answer: (await (order.do === "off" ? session.release() : client[order.do](order.request))) ?? {} });
  } catch (error) {
    if (!(error instanceof CallError)) throw error;
    say({ answer: { failed: error.reason } });
  }
}
