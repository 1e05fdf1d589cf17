# Founders forgot the link states and forfeits that they had inherited

Found by reading, and confirmed in the simulator.

**How it showed.** A steward was refounded, and its founders lost power after founding it and before its first election. It then took a link that was declared down for up, and never told a dead edge that its quota had been freed.

**Cause.** The survivors' words came with the order, and stayed in each founder's memory until a leader proposed them. The survivors had discarded their replicas by then.

**Fix.** They are in the founder's first snapshot, so they are on disk whenever the replica is, and reach members that join later. Every leader proposes what the ledger lacks of them, and a second refounding gathers them too.

Making them the ledger's first state would be simpler. But a proposal can be repeated after another survey, so two founders may have been told different things, and their ledgers would differ.
Putting them in the plan would also outlast founders that never found the steward. The service would then have to alter a plan that the command has made and compares afterwards.

**Test.** `TestFoundersThatLosePowerBeforeTheirFirstElectionKeepWhatTheyWereGiven` in the rig fails without the fix.

**What is left.** If every founder restarts between the order and the plan, a few milliseconds, `refound` founds the steward again and no replica is left to ask. Edges still tell it the link states that they know.
