# Each failed start leaked a journal file

**Found by** the independent test of storage at cf09303: 25 starts on a port in use took 416 MiB.

**Cause.** Every start began a new file of 16 MiB, because the old one may hold a torn batch, and only a running node retires files.

**Fix.** A start continues the last file if that holds nothing but a start record which is still true. Binding the ports first would have covered only one kind of failure.

**Tests.** The case `failed_starts_fill_the_disk`, and `starts_that_write_nothing_share_one_file`.
