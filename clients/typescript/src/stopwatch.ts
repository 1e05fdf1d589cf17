import { uptime } from "node:os";

/** Node's clock is slewed with the wall clock, by up to this part. So a session takes that off whatever time it is granted. */
export const SLEW = 0.1;

const sinceBoot = process.platform === "linux" ? () => uptime() * 1000 : () => performance.now();
const lead = sinceBoot() - performance.now();
let suspended = 0;

/** Returns milliseconds on a monotonic clock. On Linux it goes on while the machine is suspended, as the edge's does. */
export function now(): number {
  const always = sinceBoot();
  const awake = performance.now();
  suspended = Math.max(suspended, always - awake - lead);
  return awake + suspended;
}
