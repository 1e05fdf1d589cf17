""""Done closes by the stated expiry, whatever the wall clock". The caller's clock is being slewed back at chrony's default rate, and the caller is cut off
from its edge. Done must close before the edge gives the session's bandwidth to somebody else. CONTROL=1 leaves out the slew."""
from slewed import *

e = cluster(3, capacity="1Gbps")[0]
slewed_session(e, "30s", 600_000)
slew(0 if CONTROL else -CHRONY)
sh("nft add table inet cut '{ chain o { type filter hook output priority 0; meta skgid 777 drop; }; }'")
expiry = moment(e.call("Get", id="session")["reservation"]["expiresAt"])
need(within(40, lambda: "admitted" in e.call("Reserve", id="other", path="p", kbps=600_000, ttl="60s")), "the bandwidth was never freed")
taken = time.time()
need(within(20, lambda: "ended" in said(), .005), "the session never ended")
now = time.time()
finish(int(now - taken > 1), "Done was seen closed %.2f s after the stated expiry; two holders of 600 Mbps shared the link of 1,000 for %.2f s" % (now - expiry, now - taken))
