#!/usr/bin/env python3
"""The recipes of docs/recipes.md, in order and as written, give every viewer of "Admit video at nginx" 401. Run it from the checkout.

CONTROL=1 leaves out the earlier recipe "Sell capacity to a tenant"."""
import sys; sys.path.insert(0, "../shared/bugs/gateway")
from rig import *
import re

doc = open(ROOT + "/docs/recipes.md").read().split("## Admit video at nginx")[0]
if CONTROL: doc = re.sub(r"## Sell capacity.*?\n## ", "## ", doc, flags=re.S)
open("net.yaml", "w").write(re.search(r"```yaml\n(.*?)```", doc, re.S)[1])
spawn("up", BIN, "up", "--topology", "net.yaml")
need(within(30, lambda: run("list", "--edge", "north", quiet=True).returncode == 0), "no cluster")
os.mkdir("bin"), os.symlink(BIN, "bin/headroom")
os.environ["PATH"] = DIR + "/bin:" + os.environ["PATH"]
for line in "".join(re.findall(r"```sh\n(.*?)```", doc, re.S)).replace("\\\n", "").splitlines():
    p = spawn("shell", "sh", "-c", line.rstrip("&"))
    need(within(20, lambda: listening("127.0.0.1", 7000)), "no gateway") if line.endswith("&") else p.wait()
nginx()
open("/srv/hls/hd/film.m3u8", "w").write("#EXTM3U\n")
status = fetch("127.0.0.1", 8080, "GET", "/ann/hd/film.m3u8")[0]
finish({200: 0, 401: 1}.get(status, 2), "the recipe's viewer gets %d" % status)
