# A restart strands an ended fence

**Open.** A model tester found it on real processes, beside [the fix for ended fences](an-ended-fence-held-a-link-for-ever.md). 0.7.0 has it too.

**How it showed.** A fleet went back to before a link was forgotten, was refounded, and got the link again under its old number, without its old holder. After `fence end`, that edge was killed and started.
It still held 80 of the link's 100 Mbps 55 s after its reservation had expired. Nothing was overbooked. With no restart, or no `fence end`, the link came free.

**Cause**, by reading. The edge still has a share from the snapshot's plan, and lists it, so the fence becomes its quota. The next start makes accounts by the new plan, in which it never held that link. So it returns nothing, and each renewal keeps the quota.

**Fix.** Not tried. The plan could name such an edge as a former holder. Giving the edge a path over the link, and taking that away again, freed the link.

**Test.** `restart-strands-an-ended-fence`, which is expected to fail.
