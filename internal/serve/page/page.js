// Names come from the topology, so they reach the document only as text nodes and attributes.

const shownLinks = 30;
const shownProblems = 8;
const shownRefusing = 10;
const rateWindowMs = 60_000;

const reasons = {
  linkFull: "Link full",
  quotaOnItsWay: "Quota on its way",
  cutOff: "Cut off",
  catchingUp: "Catching up",
  clockSuspect: "Clock suspect",
  linkDown: "Link down",
};

const byId = (id) => document.getElementById(id);
const count = new Intl.NumberFormat("en", { maximumFractionDigits: 1 }).format;
const health = (edge) => edge.health.replace("HEALTH_", "").replace("UNSPECIFIED", "unknown").replace("_", "-").toLowerCase();
const labelled = (text, { labels }) => [text, ...Object.entries(labels).map(([key, value]) => `${key}: ${value}`)].join("\n");

function element(tag, className, ...children) {
  const e = document.createElement(tag);
  if (className) e.className = className;
  e.append(...children);
  return e;
}

const row = (...cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell)));

function rate(kbps) {
  const [size, unit] = [[1e9, "Tbps"], [1e6, "Gbps"], [1e3, "Mbps"]].find(([size]) => kbps >= size) ?? [1, "kbps"];
  return `${Number((kbps / size).toPrecision(3))} ${unit}`;
}

function share(kbps, link) {
  if (!kbps) return "–";
  return link.capacityKbps ? `${((100 * kbps) / link.capacityKbps).toFixed(1)}%` : rate(kbps);
}

const linkName = (link) => (link.down ? `${link.id} (down)` : link.id);

function linkRow(link) {
  const parts = ["reserved", "frozen", "slack", "pool"].map((name) => [name, link[`${name}Kbps`]]);
  const bar = element("div", "bar");
  for (const [name, kbps] of parts) {
    const part = element("i", name);
    part.style.width = `${(100 * kbps) / (link.capacityKbps + link.excessKbps)}%`;
    bar.append(part);
  }
  const tr = row(linkName(link), bar, link.capacityKbps ? rate(link.capacityKbps) : "removed", ...parts.map(([, kbps]) => share(kbps, link)));
  tr.title = labelled(`${link.id}, kept by steward ${link.steward}`, link);
  return tr;
}

function showProblems({ problems }) {
  const items = problems
    .slice(0, shownProblems)
    .map((problem) => element("li", problem.critical ? "critical" : "", element("strong", "", problem.text), " ", problem.remedy));
  if (problems.length > shownProblems) items.push(element("li", "", `${count(problems.length - shownProblems)} more: see headroom status --all`));
  byId("problems").replaceChildren(...items);
}

function showRefused({ mostRefused }) {
  const rows = mostRefused.slice(0, shownRefusing).map((link) => row(linkName(link), rate(link.refusedKbps), share(link.reservedKbps, link)));
  byId("refused").replaceChildren(...rows);
  byId("refusing").hidden = rows.length === 0;
}

function showEdges(cluster) {
  const groups = Map.groupBy(cluster.edges, health);
  byId("edge-counts").replaceChildren(
    ...[...groups].map(([name, edges]) => element("li", "", element("i", name), `${count(edges.length)} ${name}`)),
  );

  const regions = [];
  for (const [region, edges] of Map.groupBy(cluster.edges, (edge) => edge.region)) {
    const title = (edge) => labelled(`${edge.id}: ${health(edge)} ${edge.version}`.trim(), edge);
    const tiles = edges.map((edge) => Object.assign(element("i", health(edge)), { title: title(edge) }));
    regions.push(element("span", "", region), element("div", "tiles", ...tiles));
  }
  byId("regions").replaceChildren(...regions);
}

// Edges report their counts only every few seconds, so rates are taken over a longer window.
const history = [];

function showRejects(cluster) {
  const now = performance.now();
  history.push({ at: now, rejects: new Map(cluster.edges.map((edge) => [edge.id, edge.rejects])) });
  while (now - history[0].at > rateWindowMs) history.shift();
  const before = history[0];
  const seconds = (now - before.at) / 1000;

  const rows = Object.entries(reasons).map(([key, label]) => {
    let added = 0;
    let worst;
    for (const edge of cluster.edges) {
      added += Math.max(0, edge.rejects[key] - (before.rejects.get(edge.id)?.[key] ?? 0)); // a restart resets its count
      if (edge.rejects[key] > (worst?.rejects[key] ?? 0)) worst = edge;
    }
    return row(label, count(cluster.rejects[key]), seconds ? count(added / seconds) : "–", worst?.id ?? "–");
  });
  byId("rejects").replaceChildren(...rows);
}

function show(cluster) {
  byId("summary").textContent =
    `${count(cluster.edges.length)} edges, ${count(cluster.linkCount)} links, ${count(cluster.stewards.length)} stewards. ` +
    `Topology version ${cluster.planVersion}. Seen from ${cluster.seenFrom} at ${new Date(cluster.gatheredAt).toLocaleTimeString()}.`;
  byId("links").replaceChildren(...cluster.links.map(linkRow));
  showProblems(cluster);
  showRefused(cluster);
  showEdges(cluster);
  showRejects(cluster);
}

let token = "";
let refreshMs = 1000;

async function refresh() {
  const headers = { "Content-Type": "application/json" };
  if (token) headers.Authorization = `Bearer ${token}`;
  const response = await fetch("headroom.v1.StatusService/GetCluster", {
    method: "POST",
    headers,
    body: JSON.stringify({ links: shownLinks }),
    signal: AbortSignal.timeout(10_000),
  });
  byId("login").hidden = response.status !== 401;
  if (response.status === 401) return token ? "That token was refused." : "This edge needs a token. One with the role read is enough.";
  const body = await response.json();
  if (!response.ok) return `The edge answered with an error: ${body.message}`;
  show(body);
  refreshMs = Math.max(1000, 5 * body.edges.length); // a refresh costs the edge CPU in proportion
  byId("cluster").hidden = false;
  return "";
}

byId("login").addEventListener("submit", (event) => {
  event.preventDefault();
  token = byId("token").value.trim();
});

async function poll() {
  if (!document.hidden) {
    const problem = await refresh().catch((error) => `This edge does not answer (${error.message}). Any other edge serves the same page.`);
    Object.assign(byId("problem"), { textContent: problem, hidden: !problem });
    byId("cluster").classList.toggle("stale", Boolean(problem));
  }
  setTimeout(poll, refreshMs);
}

poll();
