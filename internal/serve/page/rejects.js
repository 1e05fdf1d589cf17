// Edges report running totals, every few seconds. One that has been out of touch brings all that it
// rejected meanwhile in one step, which says nothing of the present, so that step is left out.

const windowMs = 60_000;
const reportMs = 15_000; // an edge that is heard reports within this time

const edges = new Map();
const steps = [];
let watchedFrom, lookedAt;

const isCurrent = (edge) => edge.version !== "" && (edge.answers || !["HEALTH_SILENT", "HEALTH_OTHER_RELEASE"].includes(edge.health));

// recentRejects takes each new look at the cluster, and returns the recent rejects by reason and the seconds that they cover,
// which are at most a minute's. They are zero until every edge has had time to report since the page opened, slept or lacked a steward's word.
export function recentRejects(cluster, now) {
  const added = {};
  const wholeView = !cluster.cutOff && cluster.stewards.every((steward) => steward.leader);
  if (!wholeView || !(now - lookedAt < reportMs)) watchedFrom = now;
  lookedAt = now;
  for (const edge of cluster.edges) {
    const last = edges.get(edge.id);
    const heard = wholeView && isCurrent(edge);
    const unbroken = heard && (!last || now - last.at < reportMs);
    const countFrom = unbroken ? (last?.countFrom ?? now) : now + reportMs;
    if (last && now > countFrom) {
      for (const [reason, total] of Object.entries(edge.rejects)) {
        added[reason] = (added[reason] ?? 0) + Math.max(0, total - last.rejects[reason]); // a restart resets its total
      }
    }
    edges.set(edge.id, { at: now, countFrom, rejects: edge.rejects });
  }
  steps.push({ at: now, added });
  while (steps[0].at < Math.max(now - windowMs, watchedFrom)) steps.shift();

  const sums = {};
  for (const step of steps) for (const [reason, n] of Object.entries(step.added)) sums[reason] = (sums[reason] ?? 0) + n;
  const watched = now - watchedFrom;
  return { sums, seconds: watched < reportMs ? 0 : Math.floor(Math.min(watched, windowMs) / 1000) };
}
