# A trusted disk's proof did not move with its folder

Found by model testers: `moved-after-power-loss-is-fenced` in the `fences` cases. A trusted edge lost power, started while cut off, and was then stopped cleanly and moved. 690 of 1,000 Mbps were fenced.

A run that no backup has vouched for writes no close record, since its log is all that it can be. That keeps a *closed* log's proof, which is in the log. A trusted disk's proof was in the folder's identity, which a move changes.

Any start with a proof now logs itself as sealed until it is vouched for. That is true of it: it can admit nothing without a check-in at a later position, which is what shows a copy to be old.
Writing a close record at the stop was the other option. It would have had a run that nobody vouched for speak to backups and stewards, and would not outlast a second power loss.

`TestATrustedDisksProofMovesWithItsFolder` failed before with `needless-doubt`. It costs nothing. Such a folder's next start shows the proof `closed`.
