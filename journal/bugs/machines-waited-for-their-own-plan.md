# Steward machines waited for a plan that their own log had

Found by a model that went through the known issues, in [the refused work](../the-refused-work.md).

After a blackout, only a dark machine and one edge had the newest plan. The other machines waited 30 s for it, or for ever on untrusted disks. But a committed plan is in the log of most of the Arbiter, so only their own election could give it.

**Fix.** The Arbiter's members go on if the plan that is named is the next one, and their log orders it. They still wait for a plan that no log in reach has, since their disks may have gone back.

**Cost.** None is known.

**Test.** `TestMachinesDoNotWaitForAPlanThatTheirOwnLogHas`.
