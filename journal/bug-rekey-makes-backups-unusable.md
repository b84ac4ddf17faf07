# A change of keys made every earlier backup useless

**Found by** the independent test of open leads at cf09303.

**Symptom.** Half of the stake changed its keys, and every disk was lost before the next backup. The restored nodes refused their keys.

**Cause.** The node overwrote its old key, and only the keys of a backup's epoch can certify its next block.

**Fix.** The node keeps the key as `retired-PUBLIC_KEY.key`, and uses whichever key its epoch lists. Operators erase it with the last backup that needs it.

**Cost.** Whoever breaks into a node also gets the retired keys that its operator has not erased. Checkpoints protect clients from those.

**Rejected.** Resuming with the new keys needs the boundary's state, which is lost. Erasing at the next `backup` fails because backups run on other machines, and older ones are still kept.

**Tests.** `tests/cases/leads/rekey_makes_backups_unusable.py`.
