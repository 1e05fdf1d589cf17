// Names come from the topology, so they reach the document only as text nodes and attributes.

const shownLinks = 30;
const shownTroubles = 12;
const rateWindowMs = 60_000;

const healthNames = { HEALTH_OK: "ok", HEALTH_SILENT: "silent", HEALTH_FENCED: "fenced", HEALTH_DRAINING: "draining" };
const reasons = {
  linkFull: "Link full",
  quotaOnItsWay: "Quota on its way",
  cutOff: "Cut off",
  catchingUp: "Catching up",
  clockSuspect: "Clock suspect",
};

const byId = (id) => document.getElementById(id);
const count = new Intl.NumberFormat("en", { maximumFractionDigits: 1 }).format;
const health = (edge) => healthNames[edge.health] ?? "unknown";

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

function linkRow(link) {
  const whole = link.capacityKbps + link.excessKbps;
  const parts = ["reserved", "frozen", "slack", "pool"].map((name) => [name, (100 * link[`${name}Kbps`]) / whole]);
  const bar = element("div", "bar");
  for (const [name, percent] of parts) {
    const part = element("i", name);
    part.style.width = `${percent}%`;
    bar.append(part);
  }
  const capacity = rate(link.capacityKbps) + (link.excessKbps ? ` +${rate(link.excessKbps)}` : "");
  const tr = row(link.id, bar, capacity, ...parts.map(([, percent]) => (percent ? `${percent.toFixed(1)}%` : "–")));
  tr.title = `${link.id}, kept by steward ${link.steward}`;
  return tr;
}

function trouble(edge) {
  const until = edge.horizon ? ` by ${new Date(edge.horizon).toLocaleString()}` : "";
  return {
    silent: `${edge.id} is silent` + (edge.quotaKbps ? `; its quota returns${until} unless it reports` : ""),
    fenced: `${edge.id} lost its disk; its old quota is fenced`,
    draining: `${edge.id} is draining`,
  }[health(edge)];
}

function showEdges(cluster) {
  const groups = Map.groupBy(cluster.edges, health);
  byId("edge-counts").replaceChildren(
    ...[...groups].map(([name, edges]) => element("li", "", element("i", name), `${count(edges.length)} ${name}`)),
  );

  const regions = [];
  for (const [region, edges] of Map.groupBy(cluster.edges, (edge) => edge.region)) {
    const tiles = edges.map((edge) => Object.assign(element("i", health(edge)), { title: `${edge.id}: ${health(edge)}` }));
    regions.push(element("span", "", region), element("div", "tiles", ...tiles));
  }
  byId("regions").replaceChildren(...regions);

  const troubles = [
    ...cluster.stewards.filter((s) => !s.leader).map((s) => `Steward ${s.id} has no reachable leader; its links are not shown`),
    ...cluster.links.filter((l) => l.excessKbps).map((l) => `${l.id} is draining ${rate(l.excessKbps)} to a lower capacity`),
    ...cluster.edges.map(trouble).filter(Boolean),
  ];
  const more = troubles.length - shownTroubles;
  if (more > 0) troubles.splice(shownTroubles, more, `and ${count(more)} more: see headroom status`);
  byId("troubles").replaceChildren(...troubles.map((text) => element("li", "", text)));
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
  if (response.status === 401) return token ? "That token was refused." : "This edge needs the client token.";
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
