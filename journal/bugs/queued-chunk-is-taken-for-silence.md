# A chunk that waited on a narrow line was taken for a backup's silence

A model found it when another change shifted the timing of `TestATakeoverRenewsNothingThatItsLastReadWillEnd`. Before that change, 3 of 16 other seeds failed too.

**How it showed.** A replacement read both backups' copies over one line of 20 kB a second. Partway through, it renewed a reservation whose release both copies held.

**Cause.** A fetch counts as stuck after a silence that is measured by its last chunk. Both fetches passed that limit at once, although both backups went on saying what they held. The edge then stopped holding renewals back.

**Fix.** A fetch that has had some of the copy holds them back for up to 18 s of silence, the most that any fetch was given, as long as its backup repeats its offer (`edge/behind.go`).

**Test.** That one, which fails without the fix. No release is undone in 24 seeds, though in one of them the read outlasts the story's minute.

**Cost.** A backup that answers, and stops giving its copy halfway, holds up the renewals of restored reservations for 18 s instead of about 2.
