# Bug stories

Each story is named for its symptom, and says how the bug was found, what caused it and how it was fixed, or why it could not be.
A story describes the code of its time. [Known issues](../../docs/known-issues.md) lists the bugs that are open today, and [the journal's index](../README.md) has the decisions.

Some stories are about merging a backup's copy into an edge that is already serving. [Continue or break](../continue-or-break.md) replaced that: a start now takes one whole log.

A story is listed once, under the subject of its title.

- [Requests, sessions and the Go client](#requests-sessions-and-the-go-client)
- [Sharing a link](#sharing-a-link)
- [Fibre cuts, classes and giving way](#fibre-cuts-classes-and-giving-way)
- [Disks, starts and stops](#disks-starts-and-stops)
- [Backups and their copies](#backups-and-their-copies)
- [Fences, and renewing after a break](#fences-and-renewing-after-a-break)
- [Stewards and their members](#stewards-and-their-members)
- [Snapshots, clones and refounding](#snapshots-clones-and-refounding)
- [Clocks](#clocks)
- [Events and watchers](#events-and-watchers)
- [Exports](#exports)
- [Rx calls and Kamailio](#rx-calls-and-kamailio)
- [The gateway and its gate](#the-gateway-and-its-gate)
- [Connections and the API port](#connections-and-the-api-port)
- [Tenants](#tenants)
- [Credentials and stolen keys](#credentials-and-stolen-keys)
- [Upgrades](#upgrades)
- [Status and commands](#status-and-commands)
- [Tests and checkers](#tests-and-checkers)
- [Other stories](#other-stories)

## Requests, sessions and the Go client

- [A change on a full log renewed nothing](a-change-on-a-full-log-renewed-nothing.md)
- [Forked Python workers heard each other's answers](forked-python-workers-shared-a-connection.md)
- [A session released what it had never held](a-session-released-what-it-never-held.md)
- [A client put its token into an error](a-client-quoted-its-token.md)
- [A client followed an address to another edge](a-client-followed-an-address-to-another-edge.md)
- [A half that was cut off hid the leader](a-cut-off-half-hid-the-leader.md)
- [Routine changes ended sessions on `Ensure`](routine-changes-ended-soft-sessions.md)
- [Sessions clung to a dead edge](sessions-clung-to-a-dead-edge.md)
- [A Go client stayed with the standby](a-go-client-stayed-with-the-standby.md)
- [A session renewed at another edge's address](a-session-renewed-at-a-strangers-address.md)
- [A session with one address renewed at another edge](a-session-with-one-address-renewed-at-a-stranger.md)
- [A client that started at another edge's address stayed there](a-client-that-started-at-a-strangers-address.md)
- [A trial ended a moved subscriber's session](a-trial-ended-a-moved-session.md)
- [A hung gateway hid a session's new edge](a-hung-gateway-hid-a-sessions-new-edge.md)
- [A new token hid a takeover for two seconds](a-new-token-hid-a-takeover.md)
- [Two hangs at a client's start](two-hangs-at-a-clients-start.md)
- [A batch's search skipped the part that was in its way](a-batchs-search-skipped-the-part-in-its-way.md)
- [A batch that stepped down was told that it did not fit](a-batch-that-stepped-down-was-called-full.md)
- [A batch was refused otherwise than its parts](a-batch-blamed-the-wrong-part.md)
- [A late renewal reordered a batch](a-late-renewal-reordered-a-batch.md)
- [The largest atomic batch deposed its leader](the-largest-batch-deposed-its-leader.md)
- [A box that tried again kept its own id barred](a-box-kept-its-own-id-barred.md)
- [A carried expiry hid a late copy's extension](a-carried-expiry-hid-an-extension.md)
- [A dark box kept its old reservation alive](a-dark-box-stayed-booked.md)
- [A Go session outlasted its expiry on a machine that was suspended](suspended-caller-outlasts-its-expiry.md)
- [A held Modify landed after a later one that a session had confirmed](confirmed-modify-cancels-a-shut-out.md)
- [A Modify lands late or twice](modify-lands-late-or-twice.md)
- [A Modify passed over an option that fitted](modify-skips-options.md)
- [A Modify was confirmed with terms that somebody else had set](others-terms-pass-for-a-fallback.md)
- [A Modify was taken for a repeat of another](a-modify-was-taken-for-another.md)
- [A refused session ended with `not_found`](a-refused-session-hid-its-rejection.md)
- [A Release overtook the operations before it on its stream](stream-release-overtakes.md)
- [A repeat that no stream had stored counted as taken](unstored-repeat-counted-as-taken.md)
- [A session did not shut out a Modify from a revision that it had not seen](modify-from-an-unseen-revision.md)
- [A session ended as somebody else's long extension ran out](long-extension-ends-session.md)
- [A session guesses from the terms what has happened](session-guesses-from-terms.md)
- [A session misjudges its expiry](session-misjudges-expiry.md)
- [A session took over a later holder of its id](session-takes-over-a-later-holder.md)
- [A session's shut-out came too late, or when it was no longer wanted](shut-out-comes-at-the-wrong-time.md)
- [A shorter `Retry-After` replaced a longer one](shorter-retry-after-won.md)
- [A stale Modify was confirmed](a-stale-modify-was-confirmed.md)
- [A stream's Reserve outlived its Release](stream-holds-reserve-past-release.md)
- [After a Modify timed out, a session showed terms that the edge no longer held](session-hides-an-unanswered-modify.md)
- [An `Ensure` that "had no effect" had spent its sequence](a-waiting-ensure-spent-its-sequence.md)
- [An applied Modify read as refused](an-applied-modify-read-as-refused.md)
- [An atomic batch was tried by other rules than it was applied by](a-batch-was-tried-by-other-rules.md)
- [An edge confirmed and extended what no quota covered](uncovered-reservations.md)
- [An end that a late copy brought had stale terms](a-late-end-had-stale-terms.md)
- [An outdated Modify moved a restored reservation's revision](outdated-modify-moves-the-revision.md)
- [Atomic batches did not fall back](atomic-batches-did-not-fall-back.md)
- [Calls that lay unread counted as fast](unread-calls-counted-as-fast.md)
- [Chosen ids shared a key](chosen-ids-share-a-key.md)
- [`get` panicked at an empty answer](get-panicked-at-an-empty-answer.md)
- [`headroom list --json` showed every revision as zero](listing-drops-revisions.md)
- [On a stream, an Extend overtook the Reserve before it](stream-overtakes-wait.md)
- [One long path ended others' calls](one-long-path-ended-others-calls.md)
- [Overdue ids take over a quarter of an edge's room](overdue-ids-fill-an-edge.md)
- [Refusing a caller that had gone panicked](refusing-a-caller-that-had-gone-panicked.md)
- [`rejections` left some out](rejections-left-some-out.md)
- [`reserve` did not wait for its best option](reserve-did-not-wait-for-its-best-option.md)
- [Sessions outlived their reservations](sessions-outlived-their-reservations.md)
- [Somebody else's change passed for the caller's own](stale-modify-passes-for-applied.md)
- [The Go client confirmed an atomic batch with an outdated Modify](an-atomic-batch-confirmed-an-outdated-modify.md)
- [The Go client's errors hid an unanswered attempt, or the edge's own error](later-error-hides-unanswered-attempt.md)
- [The Python example counted no suspension, and regained its first terms](python-example-outlives-its-reservation.md)
- [The Python example releases another's reservation, and outlives its own](example-releases-anothers.md)
- [The Release of an overdue holder was acknowledged and not recorded](the-release-of-an-overdue-holder-was-dropped.md)
- [Two mistakes about a request's options](options-misread.md)
- [curl dropped early refusals](curl-dropped-early-refusals.md)

## Sharing a link

- [A class's limit was treated as if it were its whole link](a-class-limit-was-sized-as-its-whole-link.md)
- [A crowd at a small link starved other edges of a wide one](a-crowd-starved-other-edges-of-a-wide-link.md)
- [A huge hint hid beside one that fits](a-huge-hint-hid-beside-one-that-fits.md)
- [Slack that was kept small for a power cut cost everyday rejections](lean-slack-cost-everyday-rejections.md)
- [Steady requests were rejected on an edge's own uplink](steady-requests-were-rejected-on-an-own-uplink.md)
- [A cut-off edge hands back what its clients release](cut-off-edge-returns-slack.md)
- [A link was called full after a quiet release](a-link-was-called-full-after-a-quiet-release.md)
- [A long request lost its quota while it waited for allowance, and the reverse](a-long-request-lost-one-while-it-waited-for-the-other.md)
- [A lost recall leaves an edge standing still](lost-recall.md)
- [A new leader called a link with room full](election-called-a-link-with-room-full.md)
- [A new link was called full because its number was a removed link's](a-reused-number-was-called-full.md)
- [A single peak passed for steady demand](a-single-peak-passed-for-steady-demand.md)
- [An atomic batch spent room that its edge owed](a-batch-spent-room-that-it-owed.md)
- [An edge called a link full that it had just freed](an-edge-called-full-what-it-had-freed.md)
- [An edge that could not send said that quota was on its way](one-way-cut-promises-quota.md)
- [An own uplink held too little, or too much](own-uplink-held-too-little-or-too-much.md)
- [Callers that retry deadlock a link, or strand most of it](retries-deadlock.md)
- [Distant steward rejects below the promise](distant-steward-rejects-below-the-promise.md)
- [One slow refill or one refused request spoils an estimate](spoiled-estimates.md)
- [Sharers that did not run kept a link's room](absent-sharers-kept-a-links-room.md)

## Fibre cuts, classes and giving way

- [A change of group undid a refusal](a-change-of-group-undid-a-refusal.md)
- [A crash at the end of a brief cut left a listing stranded](listing-stranded-after-a-crash.md)
- [A cut ended sessions for want of memory](a-cut-ended-sessions-for-want-of-memory.md)
- [A failed scrape ended an outage](a-failed-scrape-ended-an-outage.md)
- [A slow edge booked a route that had no copy](a-slow-edge-booked-a-route-that-had-no-copy.md)
- [A silent Prometheus ended an outage](a-silent-prometheus-ended-an-outage.md)
- [A repair with no instance passed for a cut](a-repair-with-no-instance-passed-for-a-cut.md)
- [The upgrade forgot what was stranded](the-upgrade-forgot-what-was-stranded.md)
- [A fence from before the upgrade got no room](a-fence-from-before-the-upgrade-got-no-room.md)
- [Paths that shared an uplink froze it many times](paths-that-shared-an-uplink-froze-it-many-times.md)
- [Each grant paid for every former path](each-grant-paid-for-every-former-path.md)
- [A grant just before a reroute had no room](a-grant-just-before-a-reroute-had-no-room.md)
- [A renumbered port kept its alarm](a-renumbered-port-kept-its-alarm.md)
- [A fence stayed on the cut circuit](a-fence-stayed-on-the-cut-circuit.md)
- [A fleet that is put back forgets a `link-down` (open)](put-back-forgets-link-down.md)
- [A Go client's refused sessions starved its sound ones](refused-sessions-starve-sound-ones.md)
- [A large session gave way for a small lack](a-large-session-gave-way-for-a-small-lack.md)
- [A longer route made refills crawl](a-longer-route-made-refills-crawl.md)
- [A Modify stayed on a cut fibre although its next option was free](fallback-stays-on-cut-fibre.md)
- [A move escaped a forfeit](a-move-escaped-a-forfeit.md)
- [A move held an empty link behind a long refusal](a-move-held-an-empty-link-behind-a-long-refusal.md)
- [A move showed terms that were never booked](a-move-showed-terms-that-were-never-booked.md)
- [A move that waited for its turn lost its room](a-waiting-move-lost-its-room.md)
- [A path that came back had no room for a dead edge](a-path-that-came-back-had-no-room.md)
- [Outages and alarms went to the wrong circuit](outages-went-to-the-wrong-circuit.md)
- [A refounding ended an outage](a-refounding-ended-an-outage.md)
- [A rename without `was` overbooked its fibre](a-rename-without-was-overbooked.md)
- [A reroute overlooked an edge that had just died](reroute-overlooks-an-edge-that-just-died.md)
- [A reroute was taken for a swap of names](reroute-is-taken-for-a-swap-of-names.md)
- [A reservation was stranded although it fitted with its edge's standby](a-move-overlooked-its-standby.md)
- [A session did not put back its own route](session-keeps-lost-route.md)
- [A session lost its edge, token or tenant](a-session-lost-its-route.md)
- [A session was regained on the other fibre](regained-on-the-other-fibre.md)
- [A stranded lesser session lapses although room will be left](a-stranded-lesser-session-lapses-beside-room.md)
- [A stream on several paths was claimed once for each](a-stream-on-several-paths-was-claimed-for-each.md)
- [Adding a class while an edge was off ended its sessions](new-class-blocks-renewals.md)
- [After `max_ttl` is lowered, long reservations cannot follow their path](lowered-max-ttl-blocks-moves.md)
- [An added class demoted live sessions](added-class-demotes-live-sessions.md)
- [An edge could spend the copy with which a new class limit starts](a-new-limits-copy-could-be-spent.md)
- [Calls gave way to a detour that was counted twice](calls-gave-way-to-a-detour-that-was-counted-twice.md)
- [A forecast ignored class limits](a-forecast-ignored-class-limits.md)
- [An order to give way outlived its plan](an-order-to-give-way-outlived-its-plan.md)
- [An undone lowering ended sessions on another link](an-undone-lowering-ended-sessions-on-another-link.md)
- [A session renewed into room that was given away](a-session-renewed-into-room-that-was-given-away.md)
- [The two directions of a call moved apart](the-directions-of-a-call-moved-apart.md)
- [An edge's clean restart made a session give way in vain](a-clean-restart-lost-the-choice-of-who-gives-way.md)
- [An urgent move starved beside lesser sessions](an-urgent-move-starved-beside-lesser-sessions.md)
- [`apply --yes` replaced a link under a stranded film](apply-replaced-a-link-under-a-stranded-film.md)
- [Doomed sessions starved those of a mended link](doomed-sessions-starved-a-mended-links.md)
- [Groups took memory that nothing had counted](groups-take-uncounted-memory.md)
- [Idle edges' standbys keep a small link under 95%](standbys-strand-a-link.md)
- [In doubt, a change of channel after a cut took the renewals' room](a-change-of-channel-after-a-cut-takes-the-renewals-room.md)
- [In doubt, a viewer who had renewed gave away its channel's room](a-renewed-viewer-gives-away-its-channels-room.md)
- [In doubt, moves take the room of sessions that get a way round a cut later](moves-take-the-room-of-those-that-get-a-way-round-a-cut.md)
- [In doubt, the renewals' room was miscounted after cuts and under limits](renewals-room-is-miscounted-after-cuts-and-under-limits.md)
- [`link-down` hid the part that it did](link-down-hides-the-part-that-it-did.md)
- [`link-down` spares a dead edge's Rx calls](link-down-spares-a-dead-edges-calls.md)
- [Many admits starved a refill on a longer route](many-admits-starved-a-refill-on-a-longer-route.md)
- [New members kept a stream alive that had to give way](new-members-kept-a-stream-alive.md)
- [New members of the first class kept a lowered link overbooked](new-members-of-the-first-class-kept-a-link-overbooked.md)
- [Routes were kept, or paid for, when nothing used them](routes-outlive-their-use.md)
- [Sessions gave way for a move that a tenant's limit barred](sessions-gave-way-for-a-barred-move.md)
- [Sessions gave way for more than could move](sessions-gave-way-for-more-than-could-move.md)
- [Sessions gave way in vain, and a refused one renewed](sessions-gave-way-in-vain.md)
- [Sessions that trimmed their rates never gave way](sessions-that-trimmed-their-rates-never-gave-way.md)
- [Stranded reservations hoarded links that they could not reach](stranded-reservations-hoarded-links.md)
- [Streams are claimed for more than they add](streams-are-claimed-for-more-than-they-add.md)
- [Viewers did not give way beside long bookings](viewers-did-not-give-way-beside-long-bookings.md)

## Disks, starts and stops

- [0.8.0 damaged the logs of a folder that it then refused](an-older-release-damaged-what-it-refused.md)
- [A backup with a failed disk ran out of memory](failed-disk-runs-out-of-memory.md)
- [A boot mark that could not be opened was given up for good](mark-is-never-opened-again.md)
- [A close that was cut short fenced the quota](close-cut-short.md)
- [A copied folder was never synced](a-copied-folder-was-never-synced.md)
- [A waiting half's clean reboot fenced its pair](a-waiting-halfs-clean-reboot-fenced-its-pair.md)
- [A damaged spare segment sets its whole log aside](a-damaged-spare-condemns-its-log.md)
- [A draining edge stayed trusted after `trust_disk` was withdrawn](draining-edge-stays-trusted.md)
- [A dropped sync of a new file fenced a trusted edge](a-dropped-sync-of-a-new-file-fenced-a-trusted-edge.md)
- [A forgotten run hides a release](a-forgotten-run-hides-a-release.md)
- [A hung disk held up SIGTERM](a-hung-disk-held-up-sigterm.md)
- [A log spoke for more than it knew, and its doubts outlasted better evidence](a-log-speaks-for-too-much.md)
- [A loop of crashes grew the log until the edge could not start](crashes-grow-the-log.md)
- [A muted leader panicked in its clean stop](a-muted-leader-panicked-in-its-stop.md)
- [A new disk was never trusted](a-new-disk-was-never-trusted.md)
- [A new folder's stamp vouched for old logs](a-new-folders-stamp-vouched-for-old-logs.md)
- [A pause read as a failing disk](pause-reads-as-failing-disk.md)
- [A power loss changed a segment's times](a-power-loss-changed-a-segments-times.md)
- [A power loss during a restart let every released session be regained](power-loss-in-a-restart.md)
- [A power loss just after a move was a break](a-power-loss-after-a-move-was-a-break.md)
- [A power loss undid an expiry that a leap had delayed](a-power-loss-undid-a-delayed-expiry.md)
- [A read error at a start discarded the log](a-read-error-discarded-the-log.md)
- [A receipt that could not be saved stopped the edge](a-receipt-that-could-not-be-saved-stopped-the-edge.md)
- [A refounding undid the last order if the surviving member had restarted](restarted-survivor-forgets-last-order.md)
- [A regain undid an end that the log had](an-end-that-the-log-had-was-undone.md)
- [A restarted edge said that it was cut off while it asked for bars](inquiring-edge-says-cut-off.md)
- [A run that an ancestry had forgotten passed for one that it had read](a-forgotten-run-passed-for-read.md)
- [A skipped frame outlived the erasure of its copy](a-skipped-frame-outlived-its-erasure.md)
- [A slow disk set the pace of a refill, and of a steward](slow-syncs-set-the-pace.md)
- [A start that took over its own close passed for its own rival](start-is-its-own-rival.md)
- [A start waited for four fixed peers](a-start-waited-for-four-fixed-peers.md)
- [A start while /run was full threw away an intact boot mark](full-run-folder-discards-the-mark.md)
- [A stop answered `canceled` to a call that took effect](a-stop-answers-canceled.md)
- [A stop left its log open, or never ended](a-stop-ran-out-of-time.md)
- [A stop on a failed disk exited with 1, whether or not its folder was needed](failed-disk-hides-exit-status.md)
- [A stop outlasted its 8 s](a-stop-outlasted-its-eight-seconds.md)
- [A stop said that its disk could be thrown away, although a steward needed its vote](disk-swap-in-two.md)
- [A stop still answered `canceled` over HTTP/2](a-stop-answers-canceled-over-http2.md)
- [A stop that no backup had heard of gave status 0](second-stop-hides-unbacked.md)
- [A trusted disk's proof did not move with its folder](trusted-proof-does-not-move.md)
- [An edge died when the reader of its log went away](log-reader-ends-edge.md)
- [An edge that had filled its own disk never admitted again](full-disk-wedges-log.md)
- [An edge that is restarted cleanly while cut off admits nothing (open)](clean-restart-while-cut-off.md)
- [An edge went on alone after its disk's trust was withdrawn](a-distrusted-disk-went-on-alone.md)
- [An edge whose home had overruled it went on alone again and again](an-overruled-edge-went-on-alone-again.md)
- [An expiry during a restart in doubt could be regained](expiry-in-a-restart-stays-unsure.md)
- [An unused bad block kept a node down](an-unused-bad-block-kept-a-node-down.md)
- [Each failed write cost a segment](each-failed-write-cost-a-segment.md)
- [Founders and backups were chosen among nodes that did not run](work-for-nodes-that-do-not-run.md)
- [On a disk that something else had filled, the logs gave their spares to nobody](spares-given-to-nobody.md)
- [One bad block failed hundreds](one-bad-block-failed-hundreds.md)
- [One dropped sync passed for a torn end](one-dropped-sync-passed-for-a-torn-end.md)
- [One flipped bit discarded sound admits](one-flipped-bit-discarded-sound-admits.md)
- [Quick breaks took an edge's incarnations ever further ahead of its clock](quick-breaks-ran-ahead-of-the-clock.md)
- [Rebooting a cabinet that was cut off made it answer nothing](a-clean-stop-ended-going-on-alone.md)
- [Replacing disks in turn lost everything](close-on-stale-word.md)
- [Sessions lapse on a link that drained while its edge was cut off](a-cut-before-a-power-loss.md)
- [Seven power losses fence off an almost empty link (open)](many-power-losses-fill-an-empty-link.md)
- [Snapshots piled up for a hung disk](snapshots-piled-up-for-a-hung-disk.md)
- [The journal harmed more than a log did](the-journal-harmed-more-than-a-log.md)
- [The sound part of a corrupt log or copy was given up](the-sound-part-of-a-corrupt-log-was-given-up.md)
- [Trust that had been withdrawn still counted as a proof](withdrawn-trust-is-believed.md)
- [Two halves superseded each other for ever](two-halves-superseded-each-other.md)
- [What a failing disk still costs](what-a-failing-disk-still-costs.md)

## Backups and their copies

- [An unused bad block hid a running backup's copy](an-unused-bad-block-hid-a-running-backups-copy.md)
- [`--keep-restored` passed while only former backups had the log](former-backups-unread.md)
- [`retire` overlooked the copies of a pair](retire-overlooked-the-copies-of-a-pair.md)
- [`retire` took one unanswered question for a death](retire-forgets-last-copy.md)
- [A backup exited with 0 beside its edge's failed disk](a-backup-exited-with-0-beside-a-failed-disk.md)
- [A backup forgot its seal](a-backup-forgot-its-seal.md)
- [A backup read a whole copy into memory to lend it](small-backup.md)
- [A backup with no room for older events read as caught up](a-backup-with-no-room-read-as-caught-up.md)
- [A backup's short absence stopped the last copy, or cost an idle edge its events](an-absent-backup-changed-the-allowance.md)
- [A break erased the other half's better log](a-break-erased-the-other-halfs-better-log.md)
- [A break passed over a backup that had returned](a-break-passed-over-a-backup-that-had-returned.md)
- [A leader acted without hearing its home](a-leader-acted-without-hearing-home.md)
- [A silent standby was called paired](a-silent-standby-was-called-paired.md)
- [A refounding stopped a pair for good](a-refounding-stopped-a-pair-for-good.md)
- [A break passed over a half that was restarting](a-break-passed-over-a-half-that-was-restarting.md)
- [A change left an edge with no backup that worked](an-edge-had-no-working-backup.md)
- [A chunk that waited on a narrow line was taken for a backup's silence](queued-chunk-is-taken-for-silence.md)
- [A copy that was being erased was said to be whole](erased-copy-is-vouched-for.md)
- [A copy that was not whole passed for one that was](partial-copy-passes-for-whole.md)
- [A copy that was shut out still counted as restored](a-shut-out-copy-read-as-restored.md)
- [A failed read erased a sound copy](read-error-erases-copy.md)
- [A full ancestry forgot its last run](a-full-ancestry-forgot-its-last-run.md)
- [A full disk stopped a backup's copies for good](full-disk-wedges-copies.md)
- [A late copy undid the Modify of a reservation that had lapsed](a-late-copy-undid-a-modify.md)
- [A log that grew beside a roomy backup outgrew the tight one](a-long-log-outgrows-the-last-tight-copy.md)
- [A merge called released reservations dropped](late-merge-calls-releases-dropped.md)
- [A merge depended on the order and the time in which copies came](merge-depends-on-order.md)
- [A neighbour's copy took nearly all of a quiet edge's disk](copy-takes-a-quiet-logs-part.md)
- [A new backup passed for a full one](a-new-backup-passed-for-a-full-one.md)
- [A new folder did not wait for the closed log on its former backups](former-backups-not-awaited.md)
- [A new folder did not wait for the one backup that had its close](closed-copy-a-moment-late.md)
- [A passing read error erased the draining backup's only copy](a-read-error-erased-the-draining-backups-copy.md)
- [A provisional run took recent runs to the front of an ancestry](a-provisional-run-misplaced-an-ancestry.md)
- [A quiet backup goes on naming its old allowance after space was added](a-quiet-backup-named-its-old-allowance.md)
- [A refill erased the standby's only copy](a-refill-erased-the-standbys-only-copy.md)
- [A refill went over the better copy, or never ended](a-refill-went-over-the-better-copy.md)
- [A replacement never took over from a busy original](loan-begins-again.md)
- [A replacement renewed released ids while a slow chunk was on its way](slow-chunk-undoes-release.md)
- [A restore never ended on a slow line](fetch-floods-a-slow-line.md)
- [A roomy backup whose disk had failed let the last copy stop](a-failed-roomy-disk-lifted-the-allowance.md)
- [A short partition under large batches stopped both copies on tight disks](short-cut-wedges-copies.md)
- [A slow or failed backup held up an edge's compaction, orders and stop](slowest-backup-sets-the-pace.md)
- [A sound copy was refused and written over](late-copy-refused.md)
- [A start waited for a copy that it no longer needed](needless-fetch-holds-up-a-start.md)
- [A steward that had been found out led again after a restart](restart-forgets-the-witness.md)
- [A stop wrote over the copies while their merge was unsaved](stop-writes-over-an-unsaved-merge.md)
- [A stopped copy was erased while it was the only useful one](stopped-copy-erased-too-soon.md)
- [A successor was told that it had ended once its late copy was read](a-late-copy-ended-a-hidden-successor.md)
- [After a second loss, regains were judged by the wrong log](stale-copy-misjudges-regains.md)
- [An edge in doubt ignored its backups for ever](receipts-ignored-after-an-offer.md)
- [An edge judged its backups' copies by what it had sent them](copies-by-what-was-sent.md)
- [An edge never started while a late copy waited for an order](copy-waits-for-an-order.md)
- [An edge that started while cut off forgot its backups' allowances](a-start-in-a-cut-forgot-the-allowance.md)
- [An edge that went on alone copied nothing](a-lone-edge-copied-nothing.md)
- [An unfinished start shut the next run out of its backups](an-unfinished-start-shut-the-next-run-out.md)
- [An edge took its own pause for a backup's silence](pause-counts-as-a-backups-silence.md)
- [An empty loan was served in place of a whole copy](empty-loan-hides-copy.md)
- [An entry that had lapsed overruled a late copy](a-lapsed-entry-overruled-a-late-copy.md)
- [An idle edge forgot its witness when it lost power](idle-witness-is-forgotten.md)
- [An old disk overbooked beside its backups](an-old-disk-overbooked-beside-its-backups.md)
- [An unread copy gave way to a restarted edge's refill](an-unread-copy-gave-way-to-a-restarted-edges-refill.md)
- [Backups stayed in their edge's region after the network grew](backups-stay-in-region.md)
- [Draining an edge's last backup erased the only copy of its log](draining-the-last-backup-erased-its-copy.md)
- [Edges planned for more than their backups could hold](uneven-regions-wedge-copies.md)
- [Erased copies kept their space](erased-copies-keep-their-space.md)
- [Every stop exited with 0, and the disks that were then replaced held the only copies](exit-0-gives-up-the-last-copy.md)
- [Former backups erased their copies before the new ones had any](former-backups-erase-early.md)
- [Halves that were declared in turn fenced nothing](halves-declared-in-turn-fenced-nothing.md)
- [A declared half fenced its sound leader](a-declared-half-fenced-its-sound-leader.md)
- [A refill stuck beside the old log](a-refill-stuck-beside-the-old-log.md)
- [A restored call lapses beside another edge's cushion](a-restored-call-lapses-beside-a-cushion.md) (open)
- [Killed backups forgot what they had witnessed](killed-backups-forgot-what-they-witnessed.md)
- [Members that were put back did not hear all that others knew](witness-speaks-too-soon.md)
- [No refill fitted on equal small disks](no-refill-fitted-on-equal-disks.md)
- [Quiet copies kept the last room from each other](quiet-copies-block-each-other.md)
- [Refilling one backup kept new admits from the other](refill-delays-new-admits.md)
- [Refills filled a backup's line, and its own receipts and chunks waited behind them](refills-fill-the-line.md)
- [The backups of an edge with a full disk exited with 0](the-backups-of-a-full-edge-exited-with-0.md)
- [The draining backup's stale copy undid a `fence end`](the-draining-backups-copy-undid-a-fence-end.md)
- [A stop took an earlier run's copy for its own](a-stop-took-an-earlier-runs-copy-for-its-own.md)
- [The end of a compaction waited for the standby](a-trim-waited-for-the-standby.md)
- [What reached a backup during a fetch was written over unread](copy-grows-during-fetch.md)
- [What the fixes of backups and starts left](what-the-fixes-of-backups-and-starts-left.md)

## Fences, and renewing after a break

- [A batch beside a fence fetched no quota](a-batch-beside-a-fence-fetched-no-quota.md)
- [A call that awaited a connection passed for a late one](a-call-that-awaited-a-connection-passed-for-late.md)
- [A call that began in an outage passed for a late one](a-call-begun-in-an-outage-passed-for-late.md)
- [A call that never left revives its id](a-call-that-never-left-revives-its-id.md)
- [A clean move back to a machine whose disk had failed was fenced](a-move-back-after-a-lost-disk-is-fenced.md)
- [A confirmed `fence end` went with its steward's disks](fence-end-went-with-its-stewards-disks.md)
- [A crash in a start fenced the edge](a-crash-in-a-start-fenced-the-edge.md)
- [A dated Reserve outlasted its id's tombstone](a-dated-reserve-outlasted-its-tombstone.md)
- [A doubt that had run out came back](ended-doubt-returns.md)
- [A forgotten link that returned under another number had no fence](a-forgotten-link-returned-unfenced.md)
- [A former holder's Release harmed its lost successor](a-former-holders-release-harmed-its-successor.md)
- [A former holder's Release kept an atomic batch from reserving again](an-atomic-regain-met-a-former-holders-tombstone.md)
- [A late extension revived a raise that had expired](an-extension-revived-an-expired-raise.md)
- [A late Modify made a lost renewal `not_found`](a-late-modify-made-a-lost-renewal-not-found.md)
- [A late regain hid a lost Modify](late-regain-hides-a-lost-change.md)
- [A modified former holder hid that its successor was lost](a-modified-former-holder-hid-a-loss.md)
- [A Modify ended a session that could have been regained](modify-ends-a-regainable-session.md)
- [A past revision read as lost once the fence had ended](past-revision-read-as-lost-after-the-fence.md)
- [A pause of the edge used up a released id's minute](pause-uses-up-dead-minute.md)
- [A power loss during a stop fenced a trusted disk](power-loss-in-a-close-fences.md)
- [A power loss undoes a saved Release, and a former holder blocks a regain](power-loss-revives-a-session.md)
- [A raise of `max_ttl` revived a released reservation](a-raised-max-ttl-revived-a-released-reservation.md)
- [A regain takes a lost Modify that a renewal had superseded](a-regain-takes-a-superseded-modify.md)
- [A regain undid a saved Modify after a power loss](a-regain-undid-a-saved-modify.md)
- [A regain undid another caller's Modify](a-regain-undid-a-modify.md)
- [A regain was booked on a link that nobody had named](a-regain-took-a-reused-link.md)
- [A regained reservation does not know its first Reserve](regained-reservation-forgets-its-reserve.md)
- [A Release beside a successor's regain read as an expiry](a-release-beside-a-regain-read-as-overdue.md)
- [A Release was forgotten once lasting tombstones ran out](a-release-past-the-tombstones-was-forgotten.md)
- [A released id was admitted again after a lost disk](released-id-revives.md)
- [A released reservation was regained, although the edge had the release](a-regain-passed-a-known-release.md)
- [A renewal after a reboot outlasts its ttl](a-renewal-after-a-reboot-outlasts-its-ttl.md)
- [A reopened doubt lets a late backup undo releases](reopened-doubt-undoes-releases.md)
- [A restart stranded an ended fence](a-restart-strands-an-ended-fence.md)
- [A revision that was replaced just before a break read as lost](replaced-revision-read-as-lost.md)
- [A second lost disk kept a live session from being regained](second-loss-blocks-a-regain.md)
- [A session ended because it asked again for a removed path or class](regain-names-what-is-removed.md)
- [A session ran on for a minute after its release](release-before-a-loss-reads-as-lost.md)
- [A session was lost because its old terms could not be renewed](lost-modify-blocks-renewal.md)
- [A session's own regain undid a Modify that it then confirmed](regain-overtakes-a-modifys-answer.md)
- [A start that nobody has confirmed rejects a live id](an-unconfirmed-start-rejects-a-live-id.md)
- [A trusted disk that lost its last write forgot admits](trusted-tail-is-lost.md)
- [After a break, one tenant could fill the edge with lasting tombstones](lasting-tombstones-were-nobodys.md)
- [After a put-back, a refounding's fence ended before live reservations did](a-lapsed-max-ttl-shortens-a-fence.md)
- [An earlier incarnation's lowering cut a confirmed renewal](an-old-lowering-cut-a-renewal.md)
- [An edge in doubt forgot which ids had ended](ends-forgotten-in-doubt.md)
- [An edge inherited its own closed log, and then doubted it](inherited-then-doubted.md)
- [An edge on a small disk never carried out `fence end`](fence-end-hung-on-a-small-disk.md)
- [An edge that was set up again from its first folder let released sessions be regained](first-folder-revives-released.md)
- [An ended fence held a link for ever](an-ended-fence-held-a-link-for-ever.md)
- [An expiry in a run that was not confirmed undid its rival's extension](unconfirmed-expiry.md)
- [An old declaration reopened a later doubt](old-declaration-reopens-a-later-doubt.md)
- [An owner's late Modify hid its own lost change](late-modify-hides-a-lost-change.md)
- [An owner's Modify that named a revision hid its own lost change](own-revision-hides-a-lost-change.md)
- [An unfinished `fence end` blocked the next](an-unfinished-fence-end-blocked-the-next.md)
- [Endings were kept at the wrong stamps](endings-at-the-wrong-stamp.md)
- [Every lost disk took acknowledged changes](every-lost-disk-took-acknowledged-changes.md)
- [`fence end` asked only about ids](fence-end-asked-only-about-ids.md)
- [`fence end` overstated what the edge had restored](fence-end-overstates.md)
- [`fence end` skipped links that an old topology lacked](fence-end-skipped-unknown-links.md)
- [`fence end` took a renumbered edge that was cut off for a dead one](renumbered-edge-reads-as-dead.md)
- [Growing a cluster with one steward machine stopped renewals](growth-with-one-machine-stops-renewals.md)
- [In doubt, a former holder's Release ended the reservation that came after it](former-holder-ends-its-successor.md)
- [In doubt, a Modify made a stale expiry certain](modify-in-doubt-ends-sessions.md)
- [In doubt, a session revives a released id, or cannot regain a lost one](session-in-doubt.md)
- [In doubt, moves were refused room that no renewal needed](room-is-kept-for-renewals-that-need-none.md)
- [In doubt, the renewals' room went to the wrong requests](renewals-room-is-given-away.md)
- [No session renewed unless all could, and the edge hoarded other links](no-session-renewed-beside-a-fence.md)
- [Old word of a forfeit ended reservations that were admitted after it](old-word-of-a-forfeit.md)
- [Regains take the room that was kept for restored reservations](regains-take-the-renewals-room.md)
- [Releases of other ids ended a tail's sessions](given-up-ids-ended-the-tails-sessions.md)
- [Sessions lapse in doubt on an edge's own link under 45% full](no-room-to-renew.md)
- [The endings of a doubt that was over came back at a start](old-endings-return.md)
- [The last revision of a restored log passed for its tail's](the-last-revision-passed-for-a-tails.md)
- [The log's last admit passed for one of the tail](the-logs-last-admit-passed-for-the-tails.md)
- [Two breaks in one nanosecond took one name](two-breaks-took-one-name.md)
- [What a revision cannot tell after a lost disk](lost-changes-and-revisions.md)
- [What `fence end` had ended away from home read as expired](fence-end-away-from-home-read-as-expiry.md)
- [What `fence end` had ended read as expired](fence-end-read-as-expiry.md)
- [What had expired before `fence end` read as dropped](expiry-before-fence-end-read-as-dropped.md)

## Stewards and their members

- [A change of a large plan gave up after two tries](slow-change-gives-up.md)
- [A change of machines weakened a steward](a-change-of-machines-weakened-a-steward.md)
- [A fleet lost steward machines that all moved at once](a-fleet-loses-machines-that-all-move.md)
- [A founder of a fresh cluster was discarded](late-founder-is-discarded.md)
- [A leader that serves nobody keeps the lead](leader-serves-nobody.md)
- [A machine from before signing believed nobody beside one edge](a-jury-of-one-believed-nobody.md)
- [A member of a pair that was restored in place stopped its steward](a-restored-member-of-a-pair-stopped-its-steward.md)
- [A moved minority stopped a steward that was shrinking](a-moved-minority-stopped-a-shrinking-steward.md)
- [A new leader knew nothing of its edges' conditions](a-new-leader-knew-no-conditions.md)
- [A new member behind a slow line never joined](slow-learner-never-joins.md)
- [A node that cannot save a plan goes on with the old one](unsaved-plan-reads-as-healthy.md)
- [A node that was many plans behind was never sent the whole plan](a-straggler-never-got-the-whole-plan.md)
- [A node went back a plan](a-node-went-back-a-plan.md)
- [A recovering member never asked a voter that it did not know](an-old-roster-hid-the-new-voter.md)
- [A recovering replica waited for ever for a retired node](probe-waits-for-a-retired-voter.md)
- [A repeat of `attest all` vouched for members](a-repeat-of-attest-all-vouched.md)
- [A start judged requests and tokens by a plan that might be old](judged-by-an-old-plan.md)
- [A steward that `apply` added could be founded twice](added-steward-founded-twice.md)
- [A steward that had forgotten was believed](forgetful-steward-is-believed.md)
- [A steward with a majority elected nobody, because a draining member answered no probe](draining-member-keeps-a-vote-floor-up.md)
- [A steward's pool read as frozen until it heard of a lower capacity](a-lagging-stewards-pool-read-as-frozen.md)
- [A survivor that was copied after a crash told a refounding of no forfeit](discarded-replica-forgets-forfeits.md)
- [An edge keeps an epoch that its steward has lost](an-edge-keeps-an-epoch-that-its-steward-lost.md)
- [An edge kept a replica that machines had taken over](an-edge-kept-a-replica-that-machines-took-over.md)
- [An edge of two stayed behind after the steward machines were removed](an-edge-of-two-stayed-behind.md)
- [An old disk passed for trusted although a member knew better](withdrawn-trust-was-missed-by-a-probe.md)
- [Books from before their first commit took a witness for a thief](books-from-before-their-first-commit.md)
- [Each crash cost a fence while the log of plans was damaged](each-crash-costs-a-fence-while-plans-are-damaged.md)
- [Edges that missed new machines never returned](edges-that-missed-new-machines-never-returned.md)
- [Founders forgot the link states and forfeits that they had inherited](founders-forget-what-they-inherit.md)
- [Four members of one region wait for the fifth](four-members-of-one-region-wait-for-the-fifth.md)
- [Machines of one region replaced another's](machines-of-one-region-replaced-anothers.md)
- [Old machines led before the jury had spoken](old-machines-led-before-the-jury-had-spoken.md)
- [Old nodes believe no later machine](old-nodes-believe-no-later-machine.md)
- [One bad block in a steward's log overbooks](one-bad-block-in-a-stewards-log-overbooks.md)
- [One dead edge kept every steward without a leader](a-dead-edge-holds-up-the-stewards.md)
- [One full disk kept a new steward of three from starting](full-disk-stops-a-new-steward.md)
- [One reboot stops a steward whose minority is dark](one-reboot-stops-a-steward-whose-minority-is-dark.md)
- [One region's blackout stopped every steward](one-regions-blackout-stopped-every-steward.md)
- [One steward away after a clean start](one-steward-away.md)
- [Plain `attest` vouched for an old disk](attest-vouched-for-an-old-disk.md)
- [Slow disks leave a steward without a leader](slow-disks-leave-a-steward-without-a-leader.md)
- [Steward machines waited for a plan that their own log had](machines-waited-for-their-own-plan.md)
- [The lead tried each unreached member in turn](the-lead-tried-each-unreached-member.md)
- [The plan and the replicas had no room](the-plan-and-the-replicas-had-no-room.md)
- [Two clean restarts erased every copy of a ledger](outdated-mark-erases-replicas.md)
- [Two moves in a cluster of three needed `attest`](second-move-needs-attest.md)

## Snapshots, clones and refounding

- [Two refoundings split the fleet between two plans](two-refoundings-split-the-fleet.md)
- [Members that were put back asked no later machine](old-members-asked-no-later-machine.md)
- [A clone that had been cut off founded an added steward again](early-clone-founds-again.md)
- [A closing edge confirmed a declaration that it could not keep](put-back-of-a-closing-edge-is-lost.md)
- [A cluster of one that was put back granted its link twice (narrowed)](cluster-of-one-is-put-back.md)
- [A confirmed change was lost at a refounding](a-confirmed-change-was-lost-at-a-refounding.md)
- [A declaration was lost if its member had been replaced](slow-put-back-is-not-counted.md)
- [A declared edge's doubt ran out by the snapshot's `max_ttl`](put-back-doubt-ends-by-old-max-ttl.md)
- [A disk that was declared while it restored founded a steward again](early-put-back-founds-again.md)
- [A log that was restored in place passed for the trusted disk](segments-restored-in-place-passed-for-trusted.md)
- [A node without a bar heeded the original of a cloned member](new-node-heeds-the-original.md)
- [A plan from the cluster's folder left a forgotten link unfenced](a-carried-plan-left-a-link-unfenced.md)
- [A put-back across a change of nodes hangs](a-put-back-across-a-change-of-nodes-hangs.md)
- [A put-back of a run from before feature version 6 revived released reservations](a-put-back-of-an-undated-run-revived-reservations.md)
- [A re-imaged edge heeded an original that had an older plan](reimaged-edge-heeds-an-old-original.md)
- [A refounding brought back reservations that an operator had dropped](refounding-revives-dropped.md)
- [A refounding cost a running edge the dead minute](refounding-costs-the-minute.md)
- [A refounding loses a topology or a `link-down`, or an undone topology comes back](refounding-loses-topology.md)
- [A refounding through a later machine reached nobody](a-refounding-through-a-later-machine-reached-nobody.md)
- [A refounding's carried plan left a live holder unfenced](a-carried-plan-leaves-a-holder-unfenced.md)
- [A replaced edge was not served after a refounding](replaced-edge-unserved-after-refounding.md)
- [A replaced machine broke a pair on a stale word](a-twin-broke-on-a-stale-word.md)
- [A replaced machine lifted a refounding's fence](a-replaced-machine-lifted-a-refoundings-fence.md)
- [A restart repeats a put-back](a-restart-repeats-a-put-back.md)
- [A restore by rsync passed for the trusted disk](an-rsync-restore-passed-for-the-trusted-disk.md)
- [A second refounding brought back reservations that an operator had dropped](second-refounding-revives-dropped.md)
- [A steward that was refounded on edges fenced only their own links](refounded-by-an-outline.md)
- [A replaced half that ran on broke its pair](a-replaced-half-broke-its-pair.md)
- [A replaced half never exited, and stalled its pair](a-replaced-half-stalled-its-pair.md)
- [A replaced leader passed for the standby](a-replaced-leader-passed-for-the-standby.md)
- [A damaged old half evicts a successor that was off](a-damaged-old-half-evicts-a-successor-that-was-off.md)
- [An original evicted its waiting copy](an-original-evicted-its-waiting-copy.md)
- [A damaged original evicted its waiting copy](a-damaged-original-evicted-its-waiting-copy.md)
- [Replacing a running leader fenced its pair](replacing-a-running-leader-fenced-its-pair.md)
- [A paused standby lets a replacement fence its pair](a-paused-standby-lets-a-replacement-fence-its-pair.md)
- [An old machine kept the lead of its home](an-old-machine-kept-the-lead-of-its-home.md)
- [A twin had its pair fenced, and damage made the wrong machine the newer](a-twin-had-its-pair-fenced.md)
- [An old machine evicted its replacement](an-old-machine-evicted-its-replacement.md)
- [An old machine stayed while its successor led home](an-old-machine-never-reached-home.md)
- [A `chown` made an old machine the newer one](a-chown-made-an-old-machine-the-newer.md)
- [A damaged disk made an old machine the newer one](damage-made-an-old-machine-the-newer.md)
- [A pairing that was given up named an unsaved frame](a-pairing-named-an-unsaved-frame.md)
- [Two replaced halves evicted the new pair](two-replaced-halves-evicted-the-new-pair.md)
- [A resumed leader spent a grant that it had not marked](a-muted-leader-spent-an-unmarked-grant.md)
- [Twins with one number lost what the backups had](twins-with-one-number.md)
- [Two machines both reached the position of a pairing](two-machines-reached-one-pairing.md)
- [A run could never pair, because its home had not numbered it](home-had-not-numbered-the-run.md)
- [A snapshot from before trust was withdrawn went on alone (a limit)](a-snapshot-from-before-trust-was-withdrawn.md)
- [A steward's only member and its clone both granted](lone-member-cloned.md)
- [A stray heartbeat lifted an original over its bar](a-stray-heartbeat-lifted-an-original-over-its-bar.md)
- [A trusted clone of a lone member granted twice](a-trusted-clone-of-a-lone-member-granted-twice.md)
- [An apply went with a superseded clone](apply-goes-with-a-superseded-clone.md)
- [An edge that came back from draining took the original's grants](statement-skips-the-inquiry.md)
- [An edge that joined later vouched for a clone's original](later-edge-vouches-for-the-original.md)
- [An edge that was added after a refounding waited for its backups](an-edge-added-after-a-refounding-waited.md)
- [An old closed copy undid a declaration](closed-copy-undoes-put-back.md)
- [Declarations lapsed by the snapshot's `max_ttl`](declarations-lapsed-by-the-snapshots-max-ttl.md)
- [Each refounding fenced an arrear again](each-refounding-fenced-an-arrear-again.md)
- [Edges that stood in for steward machines were never replaced](stand-ins-not-replaced.md)
- [Ending a refounding's fence: a dead end, and a needless word](fence-orders-after-refounding.md)
- [Members that were put back to before a refounding elected a leader](put-back-members-ignored-a-named-plan.md)
- [One copy was written over while the merge of the other was unsaved](twin-cleared-before-the-merge-is-saved.md)
- [`put-back --node-dir` marked the folder of a running edge](put-back-marks-a-running-folder.md)
- [`refound` believed a leader that had lost its majority](refound-believes-a-doomed-leader.md)
- [`refound` gave up on machines that were starting](refound-gave-up-on-starting-machines.md)
- [Replaced machines evicted their replacements](replaced-machines-evicted-their-replacements.md)
- [Separate put-backs stopped a sound steward](separate-put-backs-stopped-a-sound-steward.md)
- [Two chaos seeds ended with no leader](no-leader-after-clones.md)
- [Two machines from one of `init`'s folders could both vote](twins-drew-incarnations-too-close.md)

## Clocks

- [A clock stayed trusted although a log proved it to be behind](a-log-from-the-future-left-the-clock-trusted.md)
- [A clock that came back from the far future stopped the log](a-clock-back-from-the-far-future-stopped-the-log.md)
- [A deadline that a fast leader had set was not renewed](a-fast-leaders-deadline-was-not-renewed.md)
- [A freeze and a power loss lengthened a lease](a-freeze-lengthened-a-lease.md)
- [A lead that was out of date freed room early](a-stale-lead-freed-room-early.md)
- [A neighbour's slow reply passed for time gained](a-neighbours-slow-reply-passed-for-time-gained.md)
- [A peer that had just been ahead could not show a freeze](a-peer-that-was-ahead-hid-a-freeze.md)
- [A process that took a second log freed room early](a-second-log-freed-room-early.md)
- [A reboot with a wrong clock barred reads and releases](reboot-with-a-wrong-clock.md)
- [A slewed clock ended renewed sessions](slewed-clock-ends-renewed-sessions.md)
- [A slewed clock kept Done open past the expiry](slewed-clock-keeps-done-open-past-the-expiry.md)
- [A slow slew ended ids early](a-slow-slew-ended-ids-early.md)
- [A sound edge borrowed a fast time, and ended its reservations](a-sound-edge-borrowed-a-fast-time.md)
- [After a freeze of every machine, the cluster's time stays behind](frozen-cluster-stays-behind.md)
- [After a freeze, a new session outlasted its expiry](new-session-after-a-freeze.md)
- [After a freeze, a released id is dead for a second](freeze-shortens-dead-minute.md)
- [An edge freed a reservation 8.5 ms before its expiry](two-times-ahead-free-early.md)
- [Drifting peer makes right edges suspect](drifting-peer-makes-right-edges-suspect.md)
- [New disk with a wrong clock never rejoins](new-disk-with-a-wrong-clock-never-rejoins.md)
- [One reset clock deadlocks a blackout](one-reset-clock-deadlocks-a-blackout.md)
- [One slow pong delayed every expiry for seconds](a-slow-pong-delayed-expiries.md)
- [Only machines wrong clock ends all sessions](only-machines-wrong-clock-ends-all-sessions.md)
- [Peers that were frozen lengthened a lease](frozen-peers-lengthened-a-lease.md)
- [`refound` and `Forfeit` went by one machine's wall clock](orders-go-by-a-wall-clock.md)
- [Room was freed before its stated expiry](room-was-freed-before-its-stated-expiry.md)
- [Two fast clocks of three ended reservations early](two-fast-clocks-ended-reservations-early.md)
- [Uneven delay keeps a sound edge down](uneven-delay-keeps-a-sound-edge-down.md)

## Events and watchers

- [A release was dated too early](a-release-was-dated-too-early.md)
- [A guessed time was hours ahead](a-guessed-time-was-hours-ahead.md)
- [A bad block in a volume failed every stop](a-bad-block-in-a-volume-failed-every-stop.md)
- [A clean stop cut JSON watches](a-clean-stop-cut-json-watches.md)
- [A compaction dropped events that no volume had](a-compaction-dropped-events-that-no-volume-had.md)
- [A crash in a restore hid older events](a-crash-in-a-restore-hid-older-events.md)
- [A cut cost an edge its events although a running backup had room](a-cut-cost-events-despite-a-roomy-backup.md)
- [A disk that had been freed still lost events](a-freed-disk-still-lost-events.md)
- [A flipped bit in a volume's label skipped events](a-flipped-bit-in-a-label-skipped-events.md)
- [A flood of events crashed an edge's backups](a-flood-of-events-crashed-backups.md)
- [A full leader lost events beside its standby](a-full-leader-lost-events-beside-its-standby.md)
- [A JSON watch took a lagging edge for an unknown one](a-json-watch-took-a-lagging-edge-for-unknown.md)
- [A lifted limit confirmed reservations with no event](lifted-limit-confirmed-with-no-event.md)
- [A listed overdraft ended with no event](a-listed-overdraft-ended-with-no-event.md)
- [A long list of volumes fitted no message](a-long-list-of-volumes-fitted-no-message.md)
- [A mass expiry outran the volumes](a-mass-expiry-outran-the-volumes.md)
- [A passing error erased older events](a-passing-error-erased-older-events.md)
- [A power loss made readers skip saved events](events-skipped-after-power-loss.md)
- [A power loss with a steward away made readers skip saved events](events-skipped-with-a-steward-away.md)
- [A raise moved a reservation with no `KIND_MOVED`](a-raise-moved-without-an-event.md)
- [A reader waited too briefly for a lender](a-reader-waited-too-briefly-for-a-lender.md)
- [A recalled allowance dropped events, although both backups had been given space](a-recalled-allowance-dropped-events.md)
- [A restart on a full disk lost events](a-restart-on-a-full-disk-lost-events.md)
- [A slow stop forgot that it had the only copy of some events](a-slow-stop-forgot-its-only-events.md)
- [Two nodes that stopped together relied on each other](two-stops-relied-on-each-other.md)
- [A restart forgot who was flooding](a-restart-forgot-a-flood.md)
- [A stop overlooked another edge's unreadable volume](a-stop-overlooked-anothers-unreadable-volume.md)
- [A volume that gave way at once reached no backup](a-volume-that-gave-way-at-once-was-not-lent.md)
- [A watch waited for ever at another edge's address](a-watch-waits-at-the-wrong-edge.md)
- [After a doubt, a reader's way back led past events that the edge had](list-leads-past-unread-events.md)
- [An edge with a reused id undid its predecessor's events](reused-edge-id-undid-its-predecessors-events.md)
- [An entrusted volume passed for surplus](an-entrusted-volume-passed-for-surplus.md)
- [An unread volume was called gone](an-unread-volume-was-called-gone.md)
- [Backups that read as caught up lacked events](caught-up-backups-lacked-events.md)
- [Events misstated which reservations were unconfirmed](events-never-said-unconfirmed.md)
- [Events read as gone after a full disk was freed](events-read-as-gone-after-a-full-disk.md)
- [Events that no longer age](events-that-no-longer-age.md)
- [Events that said less than had happened](events-say-less-than-happened.md)
- [Every event of an older edge had the same id](every-old-event-had-one-id.md)
- [`headroom events` stopped at a break and exited with 0](events-stop-at-a-break.md)
- [Lagging watchers read all their pages at once](lagging-watchers-read-all-their-pages-at-once.md)
- [Many restarts hid older events](many-restarts-hid-older-events.md)
- [New disks in turn lost older events](new-disks-in-turn-lost-older-events.md)
- [New events cannot be read with a steward and a backup away (open)](new-events-wait-for-witnesses.md)
- [One dropped sync lost a volume](a-dropped-sync-lost-a-volume.md)
- [Other callers' stalled watchers ended a client's sessions](slow-watchers-end-sessions.md)
- [Other watchers' small pages made a watcher lose events](small-pages-drag-watcher.md)
- [`retire` took the last copy of older events](retire-took-the-last-events.md)
- [Small disks hid who had older events](small-disks-hid-who-had-older-events.md)
- [Stalled watchers hung a sound one](stalled-watchers-hung-a-sound-one.md)
- [The events of a run that went on alone were dropped as forged](events-of-going-on-alone-were-dropped-as-forged.md)

## Exports

- [`--once` succeeded without events that were gone](once-succeeded-without-an-abandoned-edge.md)
- [A clone reported for its export](a-clone-reported-for-its-export.md)
- [A comma in a NATS password was logged](a-comma-in-a-nats-password-was-logged.md)
- [A full disk ended an export](full-disk-ended-an-export.md)
- [A full NATS account got events out of order](a-full-account-got-events-out-of-order.md)
- [A full stream got events out of order](full-stream-got-events-out-of-order.md)
- [A refused export said that it went on](a-refused-export-said-that-it-went-on.md)
- [A remade stream lacked events, or got them out of order](a-remade-stream-lacks-events.md)
- [A running export's clone passed for it](a-running-exports-clone-passed-for-it.md)
- [A target kept events that were undone](a-target-kept-undone-events.md)
- [A webhook stuck to a silent connection](webhook-stuck-to-a-silent-connection.md)
- [An export forgot its gap](export-forgot-its-gap.md)
- [An export from cron panicked](an-export-from-cron-panicked.md)
- [An export passed events that NATS then lost](nats-lost-what-it-acknowledged.md)
- [An export's name could be on one disk alone](an-exports-name-was-on-one-disk.md)
- [An older state file left undone events standing](an-older-state-left-undone-events-standing.md)
- [Another publisher hid a stream that was remade after 0.7.0](another-publisher-hid-a-remade-stream.md)
- [`chown` renamed an export](chown-renamed-an-export.md)
- [`export --once` gave up at one refusal](once-gave-up-at-one-refusal.md)
- [Many kept events hung an export](many-kept-events-hung-an-export.md)
- [NATS could lose events unnoticed](nats-lost-events-unnoticed.md)
- [No export started once the steward machines were gone](no-export-starts-once-the-machines-are-gone.md)
- [Refused events stalled every edge's export](refused-events-stalled-every-edge.md)
- [An export renamed itself after a takeover](an-export-renamed-itself-after-a-takeover.md)
- [Rejections went missing with no notice](rejections-went-missing-with-no-notice.md)
- [`retire` did not wait for every export](retire-did-not-wait-for-every-export.md)
- [`retire` forgot exports](retire-forgot-exports.md)
- [What an export can still lose](what-an-export-can-still-lose.md)

## Rx calls and Kamailio

- [A BYE to another fork unbooked the call](kamailio-counted-byes.md)
- [A restarted Kamailio forgot a stated rate](restarted-kamailio-forgot-a-stated-rate.md)
- [A restarted Kamailio served before it had a gateway](kamailio-served-before-it-had-a-gateway.md)
- [A restarted Kamailio could not end the calls of an overfull link](kamailio-stranded-the-calls-of-an-overfull-link.md)
- [A made-up Route booked a call as an emergency, or as another subscriber's](a-made-up-route-booked-a-call.md)
- [A dialog that did not exist kept a call booked](a-dead-dialog-kept-a-call-booked.md)
- [A stray request that failed late kept a call booked](a-stray-request-that-failed-late.md)
- [A stray request ended a live call](a-stray-request-ended-a-live-call.md)
- [A stopping gateway stopped listening to the edges](a-stopping-gateway-stopped-listening.md)
- [A takeover ended an Rx search](a-takeover-ended-an-rx-search.md)
- [The gate took an undecided claim for an id that had ended](the-gate-took-no-answer-for-an-ended-id.md)
- [The gate passed a viewer whose booking had expired](the-gate-passed-a-viewer-too-late.md)
- [Kamailio counts no fork that answers late](kamailio-counts-no-late-fork.md)
- [A restarted Kamailio loses a moved subscriber's call](restarted-kamailio-loses-a-moved-call.md)
- [Kamailio took silence for a refusal](kamailio-took-silence-for-a-refusal.md)
- [A gateway that woke or stopped threw terminations away](rx-threw-terminations-away.md)
- [A cut-off edge renewed no Rx call](cut-off-edge-renewed-no-rx-call.md)
- [A TLS key update dropped an Rx peer](tls-key-update-dropped-an-rx-peer.md)
- [A full log hung up Rx calls that stepped down](full-log-hung-up-rx-calls-that-stepped-down.md)
- [A restarted gateway refused the refreshes of an edge that was away](restarted-gateway-refused-refreshes.md)
- [A trial booked ended calls after Kamailio restarted](trial-booked-ended-calls-after-a-kamailio-restart.md)
- [A fibre cut hung up Rx calls during an election](rx-hung-up-calls-during-an-election.md)
- [A late copy of an Rx update undid a later one](rx-late-copy-undid-a-later-update.md)
- [A late Rx request revived its call after a lost disk](a-late-rx-request-revived-its-call.md)
- [A removed flow left an Rx call unreserved](rx-removed-flow-left-a-call-unreserved.md)
- [A repeated answer undid an early raise](kamailio-undid-an-early-raise.md)
- [A repeated INVITE hid a late answer](a-repeated-invite-hid-a-late-answer.md)
- [A repeated INVITE saved a refused call](a-repeated-invite-saved-a-refused-call.md)
- [A restarted Rx gateway forgot a dead edge's calls, and its own debts](rx-restart-forgot-calls-and-debts.md)
- [A stream that a fork declined was booked twice](kamailio-booked-a-declined-stream-twice.md)
- [An Rx abort never tried the second agent](rx-abort-never-tried-the-second-agent.md)
- [An Rx call that ended on a fenced edge got an abort](an-ended-rx-call-got-an-abort.md)
- [An Rx gateway's restart forgot a retired edge's calls](rx-restart-forgot-a-retired-edges-calls.md)
- [An Rx standby hung up calls that had been renewed](rx-standby-hung-up-renewed-calls.md)
- [An Rx update hid a raise that the edge had lost](rx-update-hid-a-lost-raise.md)
- [An Rx update that failed over undid a later raise](rx-failover-undid-a-later-raise.md)
- [Nested AVPs filled a gateway's memory](nested-avps-filled-a-gateways-memory.md)
- [`retire` hung up an edge's Rx calls](retire-hung-up-rx-calls.md)
- [Rx aborted a call that had ended just before a crash](rx-aborted-a-call-that-ended-before-a-crash.md)
- [Rx aborted calls that their peer had ended](rx-aborted-a-call-that-its-peer-had-ended.md)
- [Rx asked a cut-off edge for more time than it could give](rx-asked-a-cut-off-edge-for-too-long.md)
- [Rx believed any program at a peer's address](rx-believed-any-program-at-a-peers-address.md)
- [Rx could not shorten a call with the most media](rx-cannot-shorten-a-call-with-the-most-media.md)
- [Rx forgot a termination after a minute](rx-forgot-a-termination-after-a-minute.md)
- [Rx granted an update that the edge had rejected](rx-granted-an-update-that-the-edge-rejected.md)
- [Rx hung up a call that an older gateway had renewed](rx-hung-up-a-call-that-an-older-gateway-renewed.md)
- [Rx hung up the new calls of an edge that had returned](rx-hung-up-a-returned-edges-new-calls.md)
- [Rx missed a `fence end`, or heard of it late](rx-missed-a-fence-end.md)
- [Rx missed two kinds of loss on nodes of the previous release](rx-missed-losses-on-older-nodes.md)
- [Rx mistook whose admit it was](rx-mistook-whose-admit-it-was.md)
- [Rx raised a moved subscriber's call on its old edge](rx-raised-a-moved-subscribers-call-on-its-old-edge.md)
- [Rx stated a lifetime that it did not keep](rx-stated-a-lifetime-that-it-did-not-keep.md)
- [Rx went by the gateway's wall clock](rx-went-by-a-wall-clock.md)
- [The Kamailio example and a cancelled upgrade](kamailio-and-a-cancelled-upgrade.md)
- [The Kamailio example and streams of plain UDP](kamailio-and-streams-of-plain-udp.md)
- [The Kamailio example hung up on ordinary SIP](kamailio-hung-up-on-ordinary-sip.md)
- [The Kamailio example ignored a later 183](kamailio-ignored-a-later-183.md)
- [The Kamailio example ignored a session's rate](kamailio-ignored-a-sessions-rate.md)
- [The Kamailio example left a call's second INVITE unbooked](kamailio-left-a-second-invite-unbooked.md)
- [The Kamailio example lost a call's total](kamailio-lost-a-calls-total.md)
- [The Kamailio example lost a failure after early media](kamailio-lost-a-failure-after-early-media.md)
- [The Kamailio example missed two kinds of answer](kamailio-missed-two-kinds-of-answer.md)
- [The Kamailio example refused a call after a repeated INVITE](kamailio-refused-a-call-after-a-repeat.md)
- [The Kamailio example refused a new call with no offer](kamailio-refused-a-call-with-no-offer.md)
- [Through Kamailio, an emergency call got the ordinary class](kamailio-emergency-call-got-the-ordinary-class.md)
- [Through Kamailio, the callee's offer swapped a call's rates](kamailio-swapped-the-callees-rates.md)
- [Twice as many Rx calls gave way as had to](twice-as-many-rx-calls-gave-way.md)
- [Two greetings at once crashed Kamailio](two-greetings-at-once-crashed-kamailio.md)
- [What stays open in Rx](rx-what-stays-open.md)

## The gateway and its gate

- [A call that ended at a lagging gateway got an abort](a-lagging-gateway-releases-unmarked.md)
- [A dark edge held each of a caller's calls for 5 s](a-dark-edge-held-every-call.md)
- [A fast Rx gateway shortened no call at an old edge](a-fast-gateway-shortened-no-call-at-an-old-edge.md)
- [A gateway does not start beside one edge](a-gateway-does-not-start-beside-one-edge.md)
- [A late note let a rate fall early](a-late-note-let-a-rate-fall-early.md)
- [A missed token kept a gateway from starting](a-missed-token-kept-a-gateway-from-starting.md)
- [A search blamed edges for its own stall](a-search-blamed-edges-for-its-own-stall.md)
- [A search failed between gateways of two releases](a-search-failed-between-two-releases.md)
- [A search outgrew a small gateway's memory](a-search-outgrew-a-gateways-memory.md)
- [A search took a page for each edge](a-search-took-a-page-for-each-edge.md)
- [A silent edge held other tokens' calls](a-silent-edge-held-other-tokens-calls.md)
- [A stolen seed took a gateway over](a-stolen-seed-took-a-gateway-over.md)
- [A thawed gateway revived released ids](a-thawed-gateway-revived-released-ids.md)
- [A viewer of many paths ran out of ids](a-viewer-of-many-paths-ran-out-of-ids.md)
- [A viewer took another's reservation](a-viewer-took-anothers-reservation.md)
- [`cert trust` locked a gateway out](cert-trust-locked-a-gateway-out.md)
- [One edge hung every search](one-edge-hung-every-search.md)
- [One edge's answers could fill a gateway's memory](one-edges-answers-filled-a-gateway.md)
- [Strangers kept new tokens out of a gateway](strangers-kept-new-tokens-out-of-a-gateway.md)
- [The gate at a viewer's expiry](the-gate-at-a-viewers-expiry.md)
- [The gate barred a viewer who stepped down](the-gate-barred-a-viewer-who-stepped-down.md)
- [The gate booked a viewer by its latest request](the-gate-booked-the-latest-rate.md)
- [The gate called a wrong token a full link](the-gate-called-a-wrong-token-a-full-link.md)
- [The gate lowered only a rate that it could renew](the-gate-lowered-only-what-it-could-renew.md)
- [The gate obeyed a foreign page](the-gate-obeyed-a-foreign-page.md)
- [The nginx recipe refused every viewer](nginx-recipe-refuses-every-viewer.md)
- [Unfinished requests shut a gateway's port](unfinished-requests-shut-a-gateways-port.md)

## Connections and the API port

- [`--edge e1` was answered by another edge](wrong-edge-on-loopback.md)
- [A blank line started the next request's timeout](a-blank-line-started-the-next-timeout.md)
- [A busy core refused calls that it should only have slowed](busy-core-refuses.md)
- [A call was served after its `grpc-timeout`](a-call-is-served-after-its-timeout.md)
- [A connection that had stalled was never replaced](stalled-connections.md)
- [A cut in mid-handshake blocked a link for 30 s](half-made-connection.md)
- [A few hundred bytes of gzipped JSON stalled an edge](json-stalls-the-core.md)
- [A paused peer's connection was dropped](paused-peer-dropped.md)
- [A stream that had ended kept its unread message for ever](ended-stream-is-held-for-ever.md)
- [An API at the peer port kept an edge from starting](api-at-the-peer-port-bricks-the-edge.md)
- [Behind nginx, some rejections reached a Go caller as `Unavailable`](goaway-hides-rejections.md)
- [Calls that waited for room killed an edge, or outlived their Release](calls-wait-for-room.md)
- [Health checks filled a node's memory](health-checks-filled-a-nodes-memory.md)
- [Homes that retried within a second kept each other out](impatient-homes-kept-each-other-out.md)
- [HTTP/1.1: a request had two minutes to arrive, and an answer waited for the next request](http1-deadlines.md)
- [Load that should be slowed was refused](load-is-refused.md)
- [Proxies end watches, stall renewals and cut streams](proxies-end-streams.md)
- [Silent connections shut peers out](silent-connections-shut-peers-out.md)
- [Waiting calls filled an edge's memory](waiting-calls-filled-an-edges-memory.md)

## Tenants

- [A new tenant inherited a former one's data](a-new-tenant-inherited-a-former-ones-data.md)
- [A quiet tenant was charged for another's flood](a-quiet-tenant-was-charged-for-a-flood.md)
- [A tenant pinned pages that were nobody's](a-tenant-pinned-pages-that-were-nobodys.md)
- [Another's flood barred a tenant's releases](anothers-flood-barred-a-tenants-releases.md)
- [Callers escaped the tenants' rules](callers-escaped-the-tenants-rules.md)
- [`headroom release` claimed a tenant's reservation](release-claimed-a-tenants-reservation.md)
- [Each method chose its own guards](each-method-chose-its-own-guards.md)
- [One tenant's batch stalled the edge](one-tenants-batch-stalled-the-edge.md)
- [Options.Tenant broke a stream](the-tenant-option-broke-a-stream.md)
- [Oversized gzip stalled other tenants](oversized-gzip-stalled-other-tenants.md)
- [Removing the last tenant hid what it still held](the-last-tenant-vanished.md)

## Credentials and stolen keys

- [A backdated volume needed no tag](a-backdated-volume-needed-no-tag.md)
- [A backup could read its edge's secret](a-backup-could-read-its-edges-secret.md)
- [A CA that was certified anew passed for the old one](a-ca-that-was-certified-anew-passed-for-the-old-one.md)
- [A chain with a gap was taken in silence](chain-with-a-gap-is-taken-in-silence.md)
- [A folder guessed by dates whether a CA was dropped](a-folder-guessed-by-dates-whether-a-ca-was-dropped.md)
- [A node whose clock was outside the certificates did not say so](clock-outside-certificates.md)
- [A refounded home forgot its edges' keys](a-refounded-home-forgot-its-edges-keys.md)
- [A rescue left the lost folder's tokens](a-rescue-left-the-lost-folders-tokens.md)
- [A reset clock refused peers with newer certificates](a-reset-clock-refused-newer-certificates.md)
- [A restored folder signs certificates that are already revoked](restored-folder-signs-revoked-certificates.md)
- [A revoked client token was sent on loopback](a-revoked-client-token-was-sent-on-loopback.md)
- [A token for `Localhost` went to a proxy in the clear](token-through-proxy.md)
- [A watch kept its first address and token](a-watch-kept-its-first-address-and-token.md)
- [An apply put the API on every interface, with no TLS and no token](open-api-after-apply.md)
- [An edge on an old disk took a revoked token](old-disk-takes-revoked-token.md)
- [An edge that had crashed called a new token wrong](new-token-refused-after-a-crash.md)
- [An edge's key can stop the only steward machine](an-edges-key-stopped-the-only-machine.md)
- [An edge's key stopped a founder](an-edges-key-stopped-a-founder.md)
- [An interrupted `rescue finish` could never be finished](rescue-cannot-be-rerun.md)
- [An old cluster folder signed the wrong certificates](an-old-folder-signed-the-wrong-certificates.md)
- [An older copy needed no tags](an-older-copy-needed-no-tags.md)
- [An older token went unasked](an-older-token-went-unasked.md)
- [An `operate` token could end reservations and overbook a link](operate-token-overbooks.md)
- [Calls outlived their token's revocation](calls-outlived-their-tokens-revocation.md)
- [`cert issue` made a folder that an earlier fleet could not start](cert-issue-for-an-earlier-fleet.md)
- [`cert revoke` cut off a member that `core-s1` needed](revoke-cuts-off-a-needed-member.md)
- [`cert revoke` of a needed member commits, fails, and leaves no valid key](revocation-leaves-no-key.md)
- [Expired certificates barred a new CA](expired-certificates-barred-a-new-ca.md)
- [`fence end` takes an edge that refuses the token for a dead one](refusal-taken-for-silence.md)
- [Idle watchers kept their token from an edge](idle-watchers-kept-their-token-from-an-edge.md)
- [One expired certificate hid a new CA from the cluster](one-expired-certificate-hid-a-new-ca.md)
- [Retiring a seed undid its revocation](retiring-a-seed-undid-its-revocation.md)
- [Revoking the token in use named no edge that still took it](self-revoke-names-nobody.md)
- [The Python example followed a redirect with its token](example-follows-a-redirect-with-its-token.md)
- [The Python example sent its token in the clear](example-sends-its-token-in-the-clear.md)
- [The rescue token stayed an admin's for good](rescue-token-stays-admin.md)
- [Three faults in replacing an operator's own CA](own-ca.md)
- [Two repairs of the cluster's folder that needed themselves](lost-folder-dead-ends.md)
- [With `client` revoked, `status` failed at the edges that were stuck](revoked-client-blinds-status.md)

## Upgrades

- [A converted copy ended at its first frame](a-converted-copy-ended-at-its-first-frame.md)
- [A folder was converted before its home was upgraded](a-folder-was-converted-before-its-home.md)
- [A loss of power on 0.7.0 passed for a lost disk](an-old-releases-power-loss-passes-for-a-lost-disk.md)
- [An earlier release wiped the backups after an upgrade](an-earlier-release-wiped-the-backups-after-an-upgrade.md)
- [An upgraded edge dropped every event, with most of its disk free](upgrade-drops-all-events.md)
- [An upgraded edge made no reserve, with most of its disk free](upgraded-edge-gets-no-reserve.md)
- [`fence end` dropped an old edge's reservations](fence-end-dropped-an-old-edges-reservations.md)
- [Retirements before `finish-upgrade` lost events unnoticed](retirements-before-finish-upgrade-lost-events.md)
- [Steward machines, `wait` and the role `operate` had no feature version](features-without-a-version.md)
- [Stops during an upgrade exited with 0 on the only copy](stops-in-an-upgrade-exited-with-0.md)
- [The client called a split batch undone](an-earlier-release-split-an-atomic-batch.md)
- [The last release's command made an upgraded cluster forget](earlier-command-makes-the-plan-forget.md)
- [The new command asked old edges for what they cannot do](new-command-old-edges.md)
- [The upgrade forgot an unsynced close](the-upgrade-forgot-an-unsynced-close.md)
- [The upgrade let a restored tombstone bury a later admit](upgrade-buries-a-reused-id.md)
- [The upgrade stopped every copy on tight disks](upgrade-stopped-every-tight-copy.md)
- [The upgrade undid releases that had been confirmed in doubt](upgrade-forgets-releases.md)

## Status and commands

- [A standby's address lost its edge's callers](a-standbys-address-lost-its-callers.md)
- [A cut-short protection was applied unasked](cut-short-protection-is-applied-unasked.md)
- [A merge's override in another case was refused](merge-override-in-another-case-is-refused.md)
- [A proposal that an election had dropped used up a command's patience](a-dropped-proposal-used-up-the-patience.md)
- [A rehearsal took a waiting edge for empty](rehearsal-takes-a-waiting-edge-for-empty.md)
- [A rename was guessed wrongly, and the books lay on another fibre](renames-guessed-wrongly.md)
- [A request for a date raised an alert, and status hid the minute](a-request-for-a-date-raised-an-alert.md)
- [A route by `links` was bound by an uplink that it did not cross](links-route-bound-by-an-uplink.md)
- [An edge that admitted nothing looked well](an-edge-that-admitted-nothing-looked-well.md)
- [`apply` called a link draining that was never lowered](apply-calls-refounded-links-draining.md)
- [`apply` moved sessions to links that could not take them, without asking](apply-strands-on-frozen-or-unheard-links.md)
- [`apply` overlooked frozen quota in two more places](apply-overlooks-frozen-quota.md)
- [`apply` strands sessions without asking](apply-strands-unasked.md)
- [`apply` undid a change that printed nothing](apply-undid-a-change-that-printed-nothing.md)
- [`attest all` gave up the only copy](attest-all-gave-up-the-only-copy.md)
- [Commands succeed with nothing committed, land late, or land twice](orders-lost-late-or-twice.md)
- [Commands through a node with an old plan crashed it, or left nodes out](commands-through-a-node-with-an-old-plan.md)
- [Ducts with semicolons hid a cut circuit](ducts-with-semicolons-hide-a-cut-circuit.md)
- [`fault` did not know the target `edge:all`](fault-lacks-the-edge-prefix.md)
- [Files and names were misread in silence](files-misread.md)
- [Four displays that misled](displays-mislead.md)
- [Ids became shell syntax in advised commands](advice-is-not-quoted.md)
- [Lapsed sessions raised no alert](lapsed-sessions-raised-no-alert.md)
- [`status` advised attesting an old copy](status-advises-attesting-an-old-copy.md)
- [`status` advised ending one fence of three](status-advised-ending-one-fence-of-three.md)
- [Status advised `refound` from an old list of members](status-advised-refound-from-an-old-list-of-members.md)
- [Status blamed a dead edge for a planned move](status-blamed-a-dead-edge-for-a-move.md)
- [Status blamed the wrong cause](status-blamed-the-wrong-cause.md)
- [`status` did not name a member that only some edges miss](status-omits-a-missed-member.md)
- [Status did not name the edge that a lone member waits for](status-hid-the-edge-that-a-lone-member-asks.md)
- [`status` gave no command for a sound edge's fence](status-gave-no-command-for-a-sound-edges-fence.md)
- [`status` hid a dead machine that was draining](status-hid-a-dead-draining-machine.md)
- [`status` misled while a new folder waited](status-misleads-during-a-start.md)
- [`status` took a sample for the whole cluster](status-judges-by-a-sample.md)
- [Swapped ports shut out every command](swapped-ports-shut-out-every-command.md)
- [The YAML reader's limits missed one shape, and the writer ignored them](yaml-limits.md)

## Tests and checkers

- [Chaos let an original undo a plan that only its clone had](a-clones-plan-that-no-edge-saved.md)
- [A reservation that an incomplete listing left out was taken for ended](left-out-while-overdue.md)
- [A fork could keep a port that a test had closed](a-fork-could-keep-a-tests-port.md)
- [A full link was called leaked](a-full-link-was-called-leaked.md)
- [A late hang-up parted a healed pair](a-late-hang-up-parted-a-healed-pair.md)
- [A rare fault missed the first seeds](a-rare-fault-missed-the-first-seeds.md)
- [A simulated snapshot dropped an operator's declaration](a-simulated-snapshot-dropped-a-declaration.md)
- [A test forgot the Rx greeting's spread](a-test-forgot-the-rx-greetings-spread.md)
- [A test read a frame's length as text](a-test-read-a-length-as-text.md)
- [A test resumed a cluster while others were choosing ports](a-test-resumed-a-cluster-beside-others.md)
- [A test saved a note with the topology](a-test-saved-a-note-with-the-topology.md)
- [A test started HAProxy before its edge was ready](a-test-started-haproxy-before-its-edge-was-ready.md)
- [A trace panicked at an outdated answer](trace-panics.md)
- [Chaos put back a replica of which the boot mark knew nothing](the-boot-mark-knew-no-such-replica.md)
- [Checks that had grown weaker](checks-that-had-grown-weaker.md)
- [Expired sessions crashed the race detector](expired-sessions-crashed-the-race-detector.md)
- [In `headroom up`, a slow clean stop held up every other fault](a-slow-stop-held-up-other-faults.md)
- [The audit counted an id as live between two of its uses](a-starved-load-reused-its-ids.md)
- [The checker believed a deposed leader that the edge was still paired](a-deposed-leader-passed-for-paired.md)
- [The checker called two rightful breaks needless](two-breaks-that-were-called-needless.md)
- [The checker read a fast clock's deadline as true time](a-fast-clocks-deadline-was-read-as-true.md)
- [The checker saw only part of a new limit's quota](the-checker-halved-a-new-limits-quota.md)
- [The checker took an old disk's lone run for a part of a backup's copy](an-old-disks-lone-run-ranked-inside-a-copy.md)
- [The checker took the origin of a wait for a term](the-checker-took-a-waits-origin-for-a-term.md)
- [The checker wanted a break to take a copy that could not be checked](an-old-copy-was-rightly-passed-over.md)
- [Three checks had become looser than in the fifth release](three-checks-were-loosened.md)

## Other stories

- [A build with cgo ran out of memory under `ulimit -d`](cgo-stacks-are-not-counted.md)
- [A cluster of one that gains a node frees nothing](grown-cluster-frees-nothing.md)
- [A drained edge kept ceasing to be ready](drained-edge-is-not-ready.md)
- [A new edge asked none of the edges that could vouch](sample-misses-the-served-edges.md)
- [A node that came back from draining went by its old bars](returned-node-goes-by-old-bars.md)
- [A raised `max_ttl` gave `CUT_OFF`](raised-max-ttl-gave-cut-off.md)
- [A repeated message kind replaced the first in silence](repeated-message-kind.md)
- [An added edge heard the next change seconds late](added-edge-hears-late.md)
- [An edge stood still for the rest of a long collection](more-processors-waited-for-a-collection.md)
- [An edge that was retired while down ran on](retired-while-down.md)
- [Changes of address that had no way out](move-to-new-addresses.md)
- [The highest `max_ttl` that a cluster ever had counted for ever](old-max-ttl-outlives.md)
- [Wrong answers that follow from deciding alone](what-an-edge-cannot-know.md)
