# The Debian package, and discovery

**Nothing starts or restarts.** Debian's habit is to start a service on install, and to restart it on upgrade. A new node has no folder yet, and an unattended upgrade would restart most of a steward's members at once.
So the scripts only make the user and reload systemd. A removal stops the node cleanly, and a purge leaves its folder, which may hold the only copy of some reservations.
The test installs into a root of its own, with a `systemctl` that only records. No test runs the unit under a real systemd.

**nfpm, and not `dpkg-deb`,** so that a release can be built wherever Go runs. It costs about 45 s of processor time on a cold cache.

**Discovery is served by every node,** and not by the gateway or a file. Each node has the whole list, a gateway is optional, and a file falls behind the topology.
For 10,000 nodes the answer has 1.3 MB and takes 14 ms to encode, which would break the 5 ms promise on one core. So it is encoded once for each plan, in the readers' slices.

Prometheus 2.42 was refused with 401 at first. Under `http_sd_configs` it needs `type: Bearer` spelled out, though a scrape takes that as the default.
