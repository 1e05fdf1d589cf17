#!/usr/bin/env bash
# Audits nine edges, each with a network namespace and a small disk of its own, ext4 or XFS by turns, through power
# losses, partitions, packet loss, and full and stalled disks. Needs Linux, root, iproute2, nftables
# and xfsprogs. It runs in private namespaces with no route out, and takes about four minutes.
set -euo pipefail
[ $# = 2 ] || { echo "usage: $0 HEADROOM_BINARY AUDIT_BINARY" >&2; exit 2; }
[ -n "${AUDIT_UNSHARED:-}" ] || AUDIT_UNSHARED=1 exec unshare --mount --net "$0" "$@"
headroom=$(realpath "$1") audit=$(realpath "$2")
cd "$(mktemp -d -t audit-XXXXXX)"
echo "The record and the edges' logs are kept in $PWD"

edges=({north,south,west}-{1,2,3})
declare -A address disk pid

members() { # of a target, as in faults.txt
	for e in "${edges[@]}"; do
		if [[ $1 == all || $1 == "region:${e%-*}" || $1 == "$e" ]]; then echo "$e"; fi
	done
}
each() { for e in $(members "$2"); do "$1" "$e"; done; }
# Not `ip netns exec`: its copy of the mounts would keep the other disks from being unmounted.
start() { HEADROOM_RUN_DIR=$PWD/marks/$1 nsenter --net="/run/netns/$1" "$headroom" edge --dir "$1/node" 2>>"$1.log" & pid[$1]=$!; }
reap() { wait "${pid[$1]}" 2>/dev/null || true; unset "pid[$1]"; }
leader() { "$headroom" link tight --dir prod --json | sed -n 's/.*"leader": *"\([^"]*\)".*/\1/p'; }

# These two would stop the machine's own file system if the edge's were not mounted.
drop_unsynced() { mountpoint -q "$1" && xfs_io -x -c shutdown "$1"; }
stall() { mountpoint -q "$1" && fsfreeze --freeze "$1"; }
unstall() { fsfreeze --unfreeze "$1"; }

# A reboot also takes the boot mark, which is in memory.
power_off() {
	for e in $(members "$1"); do kill -KILL "${pid[$e]}"; done
	for e in $(members "$1"); do drop_unsynced "$e"; done
	for e in $(members "$1"); do reap "$e"; umount "$e"; mount "${disk[$e]}" "$e"; rm -f "marks/$e"/*; done
}
fill() { for _ in 1 2 3; do cat /dev/zero >>"$1/filler" 2>/dev/null || sync "$1/filler"; done; }
unfill() { rm "$1/filler"; }
replace() {
	umount "$1"
	mkfs.ext4 -qF "${disk[$1]}"
	mount "${disk[$1]}" "$1"
	"$headroom" cert issue "$1" "$1/node" --dir prod >/dev/null
}

# Rules act on what an edge receives from other edges. Clients are never dropped.
drop() { ip netns exec "$1" nft add rule inet faults in "${@:2}" drop; }
set_of() { echo "{ $(for e in "$@"; do printf '%s, ' "${address[$e]}"; done)}"; }
others() { members all | grep -vxF "$(members "$1")"; }
deafen() { for e in $(members "$1"); do drop "$e" ip saddr "$(set_of $(others "$1"))"; done; }
mute() { for e in $(others "$1"); do drop "$e" ip saddr "$(set_of $(members "$1"))"; done; }
partition() { deafen "$1"; mute "$1"; }
lossy() { drop "$1" ip saddr "$(set_of "${edges[@]}")" numgen random mod 100 '<' 15; }
heal() { ip netns exec "$1" nft flush chain inet faults in; }

fault() { # KIND LABEL TARGET HARM MEANWHILE REPAIR SECONDS_AFTER
	local times=$EPOCHREALTIME
	eval "$4"; times+=" $EPOCHREALTIME"
	eval "$5"; times+=" $EPOCHREALTIME"
	eval "$6"
	echo "$1 $2 $3 $times $EPOCHREALTIME" >>faults.txt
	sleep "$7"
}
power_loss() { fault crash power-loss "$1" "power_off $1" "sleep $2" "each start $1" "$3"; }

finish() {
	set +e
	for e in "${!disk[@]}"; do mountpoint -q "$e" && unstall "$e" 2>/dev/null; done
	for e in "${!pid[@]}"; do kill -KILL "${pid[$e]}"; reap "$e"; done
	for e in "${!disk[@]}"; do umount "$e"; losetup --detach "${disk[$e]}"; rm "$e.img"; done
}
trap finish EXIT

mkdir -p /run/netns
mount -t tmpfs none /run/netns
mkdir marks
mount -t tmpfs none marks
ip link add switch type bridge
ip address add 10.9.0.100/24 dev switch
ip link set switch up
for i in "${!edges[@]}"; do
	e=${edges[i]}
	address[$e]=10.9.0.$((i + 1))
	ip netns add "$e"
	ip link add "$e" master switch up type veth peer name eth0 netns "$e"
	ip -n "$e" address add "${address[$e]}/24" dev eth0
	ip -n "$e" link set eth0 up
	ip -n "$e" link set lo up
	ip netns exec "$e" nft 'add table inet faults; add chain inet faults in { type filter hook input priority 0; }'
	if ((i % 2)); then truncate -s 300M "$e.img" && mkfs.xfs -q "$e.img"; else mkfs.ext4 -q "$e.img" 256M >/dev/null; fi
	disk[$e]=$(losetup --find --show "$e.img")
	mkdir "$e" "marks/$e"
	mount "${disk[$e]}" "$e"
done
hosts=$(echo 10.9.0.{1..9} | tr ' ' ,)
"$audit" topology --hosts "$hosts" --trust-disk all | sed '/"region": "west"/a "trust_sync": true,' >topology.json
"$headroom" init --topology topology.json --dir prod >/dev/null
for e in "${edges[@]}"; do mv "prod/nodes/$e" "$e/node"; sync -f "$e"; start "$e"; done
sleep 3
"$audit" load prod/client.json record --hosts "$hosts" --trust-disk all --for 7m --skew 5ms &
pid[load]=$!
sleep 1
for e in "${edges[@]}"; do [ -f "$e/node/data/log/journal/ring" ] || { echo "$e has no journal" >&2; exit 1; }; done

# Logs reuse their files once they have grown, so only a young one is sure to run out of room.
fault degrade full-disk north-1 "fill north-1" "sleep 12; power_loss north-1 0.2 4" "unfill north-1" 6
grep -q 'no space left' north-1.log || { echo "the full disk failed no write" >&2; exit 1; }
power_loss "$(leader)" 2 4
power_loss west-2 14 4
power_loss all 0.2 4
power_loss all 0.2 5
e=$(leader); fault cut partition "$e" "partition $e" "sleep 14" "each heal all" 4
fault cut partition region:north "partition region:north" "sleep 14" "each heal all" 4
e=$(leader); fault degrade hears-nothing "$e" "deafen $e" "sleep 14" "each heal all" 4
e=$(leader); fault degrade is-not-heard "$e" "mute $e" "sleep 14" "each heal all" 4
fault degrade packet-loss all "each lossy all" "sleep 6; power_loss all 0.2 6" "each heal all" 5
fault degrade full-disk south-1 "fill south-1" "sleep 4; power_loss south-1 0.2 2" "unfill south-1" 5
e=$(leader); fault degrade stalled-disk "$e" "stall $e" "sleep 14" "unstall $e" 5
fault disk-loss wipe west-1 "power_off west-1" "replace west-1" "start west-1" 16

kill -TERM "${pid[load]}"
wait "${pid[load]}"
unset 'pid[load]'
"$audit" judge record faults.txt
