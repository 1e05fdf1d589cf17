#!/usr/bin/env bash
# line.sh DELAY_MS LOSS_PERCENT COMMAND...   runs a command while two network namespaces are joined by such a line.
# They are lanes-edge at 10.99.0.1 and lanes-backup at 10.99.0.2. It needs root, and vde-switch, vde-wirefilter and nftables.
set -euo pipefail
delay=$1 loss=$2 dir=$(mktemp -d) pids=()
shift 2
trap 'kill "${pids[@]}" 2>/dev/null || true; ip netns del lanes-edge; ip netns del lanes-backup; rm -r "$dir"' EXIT
ip netns add lanes-edge
ip netns add lanes-backup
if [[ $delay == 0 ]]; then
  ip -n lanes-edge link add line type veth peer line netns lanes-backup
else
  mkfifo "$dir/silence"
  ip netns exec lanes-edge vde_switch --hub --tap line --sock "$dir/hub" <>"$dir/silence" >"$dir/log" 2>&1 &
  pids+=($!)
  until [[ -e $dir/hub/ctl ]]; do sleep 0.05; done
  ip netns exec lanes-backup wirefilter -v "$dir/hub:tap://line" -d "$delay" <>"$dir/silence" >"$dir/log" 2>&1 &
  pids+=($!)
  until ip -n lanes-backup link show line >/dev/null 2>&1; do sleep 0.05; done
fi
host=0
for space in lanes-edge lanes-backup; do
  ip -n $space address add "10.99.0.$((++host))/24" dev line
  ip -n $space link set line up
  ip -n $space link set lo up
  ip netns exec $space nft "add table ip line; add chain ip line in { type filter hook input priority 0; }"
  [[ $loss == 0 ]] || ip netns exec $space nft "add rule ip line in iifname line numgen random mod 100 < $loss drop"
done
"$@"
