// Acts as a set-top box: watches each channel for two seconds, and then switches off. It needs the package in clients/typescript.
// Usage: node box.mjs EDGE_URL ID PATH CHANNEL...

import { setTimeout as delay } from "node:timers/promises";
import { Client, Session, type Status } from "headroom-client";

const [edge, id, path, ...channels] = process.argv.slice(2);

/** A real box starts and stops its stream here, and nowhere else. */
function show({ playing, error, trying }: Status): void {
  console.log(playing ? `playing ${playing.group}` : `stopped ${error?.message ?? ""}`);
  if (error && !trying) process.exitCode = 1;
}

const client = new Client(edge.split(","));
const session = new Session(client, id, show);
for (const group of channels) {
  session.tune({ path, group, options: [{ kbps: 25000 }, { kbps: 8000 }] });
  await delay(2000);
}
await session.release();
client.close();
