import { byId, element, fill } from "./dom.js";
import { recentRejects } from "./rejects.js";

const linksAtFirst = 30;
const shownProblems = 8;
const shownHolders = 20;

const reasons = {
  linkFull: "Link full",
  quotaOnItsWay: "Quota on its way",
  cutOff: "Cut off",
  catchingUp: "Catching up",
  clockSuspect: "Clock suspect",
  linkDown: "Link down",
  kept: "Room kept",
  overLimit: "Over limit",
};

const wanted = { links: linksAtFirst, linkFilter: "", openLink: null, whole: new Set() };

const count = new Intl.NumberFormat("en", { maximumFractionDigits: 1 }).format;
const counted = (n, thing) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;
const time = (stamp) => new Date(stamp).toLocaleTimeString();
function health(node) {
  if (node.answers && node.health === "HEALTH_SILENT") return "out-of-touch";
  if (node.health === "HEALTH_FENCED" && node.admitsNothing) return "admits-nothing";
  return node.health.replace("HEALTH_", "").replace("UNSPECIFIED", "unknown").replace("_", "-").toLowerCase();
}
const labelled = (text, { labels }) => [text, ...Object.entries(labels).map(([key, value]) => `${key}: ${value}`)].join("\n");

const cell = (...children) => element("td", {}, ...children);
const figure = (text) => element("td", { class: "figure" }, text);
const row = (...cells) => element("tr", {}, ...cells);
const note = (text) => element("p", { class: "faint" }, text);
const tile = (kind, attributes = {}) => element("i", { class: kind, ...attributes });

// Each list that is cut short has a button that shows all of it, until it is pressed again.
const isWhole = (list) => wanted.whole.has(list);
const showAll = (list, text) => element("button", { "data-list": list, "aria-expanded": isWhole(list) }, text);

function rate(kbps) {
  const [size, unit] = [[1e9, "Tbps"], [1e6, "Gbps"], [1e3, "Mbps"]].find(([size]) => kbps >= size) ?? [1, "kbps"];
  return `${Number((kbps / size).toPrecision(3))} ${unit}`;
}

function share(kbps, link) {
  if (!kbps) return "–";
  return link.capacityKbps ? `${((100 * kbps) / link.capacityKbps).toFixed(1)}%` : rate(kbps);
}

function linkName(link) {
  if (link.down) return `${link.id} (down)`;
  return link.fullClasses.length ? `${link.id} (class ${link.fullClasses[0]} is at its limit)` : link.id;
}

// Slack is drawn as free, since any edge that needs it can have it.
function linkRow(link) {
  const bar = element("div", { class: link.down ? "bar down" : "bar free" });
  for (const name of ["reserved", "frozen"]) {
    const part = tile(name);
    part.style.width = `${(100 * link[`${name}Kbps`]) / (link.capacityKbps + link.excessKbps)}%`;
    bar.append(part);
  }
  const name = element("button", { value: link.id, "aria-expanded": link.id === wanted.openLink }, linkName(link));
  return element("tr", { "data-key": `link ${link.id}`, title: labelled(`${link.id}, kept by steward ${link.steward}`, link) },
    cell(name, bar), figure(link.capacityKbps ? rate(link.capacityKbps) : "removed"), figure(share(link.reservedKbps, link)), figure(share(link.frozenKbps, link)),
    figure(link.refusedKbps ? rate(link.refusedKbps) : "–"));
}

function holderRow(holder) {
  const frozen = health(holder) !== "ok";
  const first = holder.briefReturnsAt ? `${rate(holder.briefKbps)} ${dayAndTime(holder.briefReturnsAt)} and the rest ` : "";
  const state = frozen ? ` (${health(holder)}${holder.returnsAt ? `, returns ${first}${dayAndTime(holder.returnsAt)}` : ""})` : "";
  return row(cell((holder.edge || "edges not yet heard") + state), figure(rate(holder.quotaKbps)), figure(frozen ? "unknown" : rate(holder.reservedKbps)));
}

function holdersOf({ link, leader, holders, limits }) {
  const frozenFirst = (a, b) => (health(a) === "ok") - (health(b) === "ok") || b.reservedKbps - a.reservedKbps;
  const shown = isWhole("holders") ? holders.length : shownHolders;
  const head = row(element("th", { class: "name" }, "Holder"), element("th", {}, "Quota"), element("th", {}, "Reserved"));
  return [
    note(`Of what is free, ${rate(link.slackKbps)} is ready at edges and ${rate(link.poolKbps)} is in the pool. Steward ${link.steward} keeps the books, led by ${leader}.`),
    ...limits.map((limit) => note(`Class ${limit.class} and those after it hold ${rate(limit.reservedKbps)}, and may hold ${rate(limit.limitKbps)}.`)),
    element("table", {}, head, ...holders.toSorted(frozenFirst).slice(0, shown).map(holderRow)),
    ...(holders.length > shownHolders ? [showAll("holders", `All ${count(holders.length)} holders`)] : []),
  ];
}

// A total is "nothing" only if every part of it is known.
const total = (known, unknownFor) => [known, unknownFor && `unknown ${unknownFor}`].filter(Boolean).join(", and ") || "nothing";

function showLinks(cluster, open) {
  const details = (link) =>
    element("tr", { class: "holders", "data-key": `holders ${link.id}` }, element("td", { colspan: 5 }, ...(open.link ? holdersOf(open) : [note(open.message)])));
  fill("links", ...cluster.links.flatMap((link) => (link.id === open?.id ? [linkRow(link), details(link)] : [linkRow(link)])));
  const unheard = cluster.stewards.filter((steward) => !steward.leader).length;
  const frozen = cluster.frozenLinks && `${rate(cluster.frozenKbps)} on ${counted(cluster.frozenLinks, "link")}`;
  fill("frozen", `frozen by silent edges or fences: ${total(frozen, unheard && `for the links of ${counted(unheard, "steward")}`)}`);
  const { reservations, kbps, unknownEdges } = cluster.stranded ?? { unknownEdges: cluster.edges.length };
  const weighed = cluster.edges.every((edge) => !edge.stranded || edge.strandedKbps); // an edge of 0.8.0 gives only the count
  fill("stranded", `stranded: ${total(reservations && counted(reservations, "reservation") + (weighed ? ` of ${rate(kbps)}` : ""), unknownEdges && `for ${counted(unknownEdges, "edge")}`)}`);
  fill("shown", cluster.matchingLinks ? `Showing ${count(cluster.links.length)} of ${counted(cluster.matchingLinks, "link")}.` : "No link to show.",
    unheard ? ` This leaves out the links of ${counted(unheard, "steward")} with no leader in reach.` : "");
  byId("more").hidden = cluster.links.length >= cluster.matchingLinks;
}

// Odd parts are the commands that a remedy quotes, which one click then selects whole.
const withCommands = (text) => text.split(/'(headroom (?:\\.|[^'\\])*)'/).map((part, i) => (i % 2 ? element("code", {}, part) : part));

function stateOf({ cutOff, refusing, seenFrom, problems, edges, frozenLinks }) {
  const critical = problems.filter((problem) => problem.critical).length;
  if (cutOff) return ["critical", `Half of the nodes or more do not answer ${seenFrom}. Either it is cut off, or they are down. If one of them serves this page, go by that.`];
  if (refusing) {
    return ["critical", `${counted(critical, "problem")} to mend. Half of the nodes or more refuse connections, so they are taken to be stopped. If a firewall refuses for them, look from beyond it.`];
  }
  if (critical) return ["critical", `${counted(critical, "problem")} to mend.`];
  if (problems.length) return ["", `Nothing is critical, but see ${problems.length === 1 ? "this note" : "these notes"}.`];
  if (edges.some((edge) => health(edge) !== "ok")) return ["", "No problem is known, but some nodes have not been heard yet."];
  if (frozenLinks) return ["", "No problem is known, but some capacity is frozen."];
  return ["healthy", "Healthy: every edge reports, every steward has a leader, and nothing is frozen."];
}

function problemItem({ text, remedy, critical, allNamed = [] }) {
  const names = allNamed.length ? [" ", showAll(remedy, `All ${count(allNamed.length)} names`), ...(isWhole(remedy) ? [note(allNamed.join(", "))] : [])] : [];
  return element("li", { class: critical ? "critical" : "", "data-key": remedy }, element("strong", {}, text), " ", ...withCommands(remedy), ...names);
}

function showProblems(cluster) {
  const { problems, unreached } = cluster;
  const [kind, text] = stateOf(cluster);
  byId("state").className = kind;
  fill("state", text);
  const items = (isWhole("problems") ? problems : problems.slice(0, shownProblems)).map(problemItem);
  if (problems.length > shownProblems) items.push(element("li", { "data-key": "all" }, showAll("problems", `All ${count(problems.length)} problems`)));
  fill("problems", ...items);
  fill("elsewhere", ...unreached.map(({ id, url }) => element("a", { href: `${url}/` }, id)));
}

function showRefused({ mostRefused, refusingLinks, edges }) {
  fill("refused", ...mostRefused.map((link) => row(cell(linkName(link)), figure(rate(link.refusedKbps)), figure(share(link.reservedKbps, link)))));
  const unheard = edges.filter((edge) => !edge.stewardMachine && !edge.standbyOf && edge.health === "HEALTH_SILENT").length;
  fill("refused-notes", unheard ? `This leaves out ${counted(unheard, "edge")} that a steward does not hear. ` : "",
    ...(refusingLinks > mostRefused.length || isWhole("refused") ? [showAll("refused", `All ${count(refusingLinks)} links`)] : []));
  byId("refusing").hidden = mostRefused.length === 0 && !unheard;
}

const outageState = ({ inForce, alarm, until }) => (!inForce ? "planned" : alarm && until ? "held down" : "in force");
const dayAndTime = (stamp) => (stamp ? new Date(stamp).toLocaleString([], { dateStyle: "short", timeStyle: "short" }) : "–");

function showOutages({ outages = [] }) {
  fill("outages", ...outages.map((o) =>
    row(cell(`${o.kind} ${o.name}`), figure(outageState(o)), cell(dayAndTime(o.from)), cell(dayAndTime(o.until)), cell(o.alarm ? `${o.author}: ${o.alarm}` : o.author))));
  byId("outage-list").hidden = outages.length === 0;
}

const leaderOf = ({ pair }) => (pair?.leader ? `, led by ${pair.leader}` : "");

function showEdges(edges) {
  fill("edge-counts", ...[...Map.groupBy(edges, health)].map(([name, group]) => element("li", {}, tile(name), `${count(group.length)} ${name}`)));
  const edgeTile = (edge) => tile(health(edge), { title: labelled(`${edge.id}: ${health(edge)} ${edge.version}`.trim() + leaderOf(edge) + (edge.stranded ? `, ${count(edge.stranded)} stranded` : ""), edge) });
  fill("regions", ...[...Map.groupBy(edges, (edge) => edge.region)].flatMap(([region, group]) =>
    [element("span", {}, region), element("div", { class: "tiles" }, ...group.map(edgeTile))]));
}

function showMachines(machines, stewards) {
  const led = Map.groupBy(stewards, (steward) => steward.leader);
  fill("machines", ...machines.map((machine) => row(cell(machine.id), cell(machine.region), figure(health(machine)), figure(count(led.get(machine.id)?.length ?? 0)))));
  byId("machine-list").hidden = machines.length === 0;
}

function showRejects(cluster) {
  const { sums, seconds } = recentRejects(cluster, performance.now());
  fill("recent", seconds ? `Last ${seconds} s` : "Lately");
  fill("rejects", ...Object.entries(reasons).map(([key, label]) => {
    const worst = cluster.edges.reduce((most, edge) => (edge.rejects[key] > (most?.rejects[key] ?? 0) ? edge : most), null);
    return row(figure(label), figure(count(cluster.rejects[key])), figure(seconds ? count(sums[key] ?? 0) : "unknown"), cell(worst?.id ?? "–"));
  }));
}

function show(cluster, open) {
  const { edges = [], machines = [] } = Object.groupBy(cluster.edges, (node) => (node.stewardMachine ? "machines" : node.standbyOf ? "standbys" : "edges"));
  const stewards = counted(cluster.stewards.length, "steward") + (machines.length ? ` on ${counted(machines.length, "machine")}` : "");
  fill("summary", `${counted(edges.length, "edge")}, ${counted(cluster.linkCount, "link")}, ${stewards}. ` +
    `Topology version ${cluster.planVersion}. Seen from ${cluster.seenFrom} at ${time(cluster.gatheredAt)}.`);
  showProblems(cluster);
  showRejects(cluster);
  byId("nodes").hidden = cluster.cutOff; // it would show healthy nodes as dead; links come from their leaders, and are right from anywhere
  showLinks(cluster, open);
  showOutages(cluster);
  showRefused(cluster);
  showEdges(edges);
  showMachines(machines, cluster.stewards);
  byId("view").hidden = false;
}

let token = "";
let refreshMs = 1000;

function ask(method, request) {
  const headers = { "Content-Type": "application/json" };
  if (token) headers.Authorization = `Bearer ${token}`;
  return fetch(`headroom.v1.StatusService/${method}`, { method: "POST", headers, body: JSON.stringify(request), signal: AbortSignal.timeout(10_000) });
}

// A machine that refuses a connection is in reach, so a node that only such machines fail is not cut off.
async function lookAtCluster(request) {
  const response = await ask("GetCluster", request);
  const body = response.status === 401 ? {} : await response.json();
  if (body.cutOff && body.unreached.every((node) => node.refuses)) return lookAtCluster({ ...request, unreachedAreDown: true });
  return [response, { ...body, refusing: request.unreachedAreDown }];
}

async function refresh() {
  const { links, linkFilter, openLink: id } = wanted;
  const [[response, body], open] = await Promise.all([
    lookAtCluster({ links, linkFilter, ...(isWhole("refused") && { allRefused: true }) }),
    id === null ? null : ask("GetLink", { id }).then(async (answer) => ({ id, ...(await answer.json()) })),
  ]);
  byId("login").hidden = response.status !== 401;
  if (response.status === 401) return token ? "That token was refused." : "This edge needs a token. One with the role read is enough.";
  if (!response.ok) return `The edge answered with an error: ${body.message}`;
  show(body, open);
  refreshMs = Math.max(1000, 5 * (body.edges.length + body.links.length)); // a refresh costs the edge CPU in proportion
  return "";
}

// One refresh runs at a time. A change of what is wanted ends the pause before the next.
let changed = false;
let wake = () => {};

function want(change) {
  Object.assign(wanted, change);
  changed = true;
  wake();
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  token = byId("token").value.trim();
  want({});
});
byId("search").addEventListener("input", ({ target }) => want({ linkFilter: target.value.trim(), links: linksAtFirst }));
byId("more").addEventListener("click", () => want({ links: 4 * wanted.links }));
byId("view").addEventListener("click", ({ target }) => {
  const { list } = target.dataset;
  if (list !== undefined) {
    if (!wanted.whole.delete(list)) wanted.whole.add(list);
    want({});
  } else if (target.matches("#links button")) {
    wanted.whole.delete("holders");
    want({ openLink: target.value === wanted.openLink ? null : target.value });
  }
});

async function poll() {
  for (;;) {
    changed = false;
    if (!document.hidden) {
      const problem = await refresh().catch((error) => `This edge does not answer (${error.message}). Any other edge serves the same page.`);
      fill("problem", problem);
      byId("problem").hidden = !problem;
      byId("view").classList.toggle("stale", Boolean(problem));
      byId("state").hidden = Boolean(problem);
    }
    if (changed) continue;
    await new Promise((resolve) => {
      wake = resolve;
      setTimeout(resolve, refreshMs);
    });
  }
}

poll();
