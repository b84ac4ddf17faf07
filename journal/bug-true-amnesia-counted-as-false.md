# The simulator called a true report of amnesia false

- **Found by** seed 60014343 with `--latest-protocol`, at fa96976b: "verifier 3 lost no synced data, but reports that a certificate holds Attest".
- **Cause:** the check was wrong, not the product. The verifier had attested in view 8, and was then rolled back to a disk of view 6. It sent a `Commit` in view 12,
  so the checker forgot the loss. A delayed certificate of view 8 then showed the verifier its lost `Attest`, which it reported correctly.
- **Fix:** the checker keeps the highest view that each verifier may have lost. After a rejoin it accepts only a report of a signature up to that view.
- **Test:** that seed failed before the change and passed after it. It has no scenario.
