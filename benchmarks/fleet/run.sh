#!/usr/bin/env bash
# Runs 'headroom bench' or 'headroom sim' and prints one line of the figures in docs/performance-fleet.md. Needs jq.
#
#   benchmarks/fleet/run.sh ./headroom bench --scenario steady --edges 400 --rate 1000 --hold 10m
#
# Each list is the median node's figure and then the most on any node.
set -euo pipefail

progress=$(mktemp)
trap 'rm "$progress"' EXIT

status=0
result=$("$@" --json --report "" 2>"$progress") || status=$?
if [[ -z $result ]]; then
  tail "$progress" >&2
  exit "$status"
fi

jq --compact-output --arg ready "$(sed -n 's/^Every edge can admit after //p' "$progress")" '
  def short: . * 10 | round / 10;
  def nodes(figure): .node_counters | [.median, .busiest] | map(figure | short);
  {
    name, edges, pass, $ready,
    requests: .answers.requests,
    false: .false_rejects.whole_run.all.n,
    not_thin: .false_rejects.whole_run.not_thin.n,
    p50: .latency.fleet.p50_ms | short,
    p99: .latency.fleet.p99_ms | short,
    worst_p99: .latency.worst.p99_ms | short,
    late_p99: .latency.send_delay.p99_ms | short,
    cores: [.per_edge[].load.cores] | add | short,
    cpu: nodes(.cores * 100),
    mib: nodes(.memory_mib),
    peers: nodes(.peer_connections),
    messages: nodes(.messages_per_s),
    raft: .node_counters.messages_per_request.raft | short
  }' <<<"$result"
exit "$status"
