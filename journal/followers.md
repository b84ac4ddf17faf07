# Exact resumption of the feed and the sink

## The feed's cursor

The output file was its own cursor ([exports.md](exports.md)), so rotating it restarted the log, and `--from now` had no
record until its first entry. A separate cursor cannot change together with the output, so the question is who is believed
when they differ.

| Option | Problem |
| --- | --- |
| Sync the output, then the cursor, for each batch | The two differ for the length of a sync, most of the time under load. A kill and a deletion then repeat entries. Every batch also waits for the disk. |
| Write the cursor first | A kill skips entries. |
| Keep a hard link to the output, to read it after a rotation | It keeps a deleted file's space, and does not survive a truncation. |
| **Believe a file before the cursor, and keep three positions** | Chosen. |

A file with lines continues after its last one, as before. An empty one looks for the rotated file, by its first position
and not by its name, and continues after that one's last line. This also repairs what copy-and-truncate normally loses: the
lines written between the copy and the truncation. Only when no file is left does the cursor decide: `written` in the same
boot, where the page cache has survived, and `synced` otherwise. `pending` bounds how long a copy can be, so that another
consumer's file in the same directory cannot make the feed skip.

What cannot be decided: a kill inside the `write` call, or a power loss, followed by the deletion of the output before the
restart. The feed then repeats rather than skips. The power loss is tested by editing the files, not on a machine.

I ran none of the rejected options.

## The sink without COPY

One of two sinks was cut off in the middle of `COPY`, and the other waited for the cursor's row. The release relied on
`idle_in_transaction_session_timeout` to end that, but a backend that waits for copy data is active, not idle. The test that
cuts the stream at the first row waited 60 s on the release without progress.

The rows now travel as arrays in the parameters of one statement, which also swaps the cursor. The server has all the data
before it locks a row, and `COMMIT` is pipelined behind it.

| 275,000 rows into an empty table, machine and method as in [entry-currency.md](entry-currency.md) | Seconds |
| --- | --- |
| `COPY`, without currencies (release 0.1.0) | 1.7, 1.8, 2.0 |
| `unnest($1::type[])`, with currencies (commit b6fb3d8) | 4.3, 4.7 |
| `unnest((SELECT $1::type[]))`, with currencies sent in direct batches | 2.7, 3.4, 3.2 |

The last row changed two things at once. The faster currencies explain 0.2 to 0.6 s of it, going by `feed --once`. The sink
is slower than before, and still about three times as fast as the customer's peak.

Through PgBouncer in transaction mode, the release left its session setting on a shared server connection. Settings are now
`SET LOCAL`, and statements are unnamed.

## `sslmode=require`

The release verified every certificate against the system's authorities, so it failed against a private authority where
`psql` works, and it ignored `PGSSLMODE`. The modes now mean what they mean in libpq. At first that made `require` weaker for
someone who relied on a public authority, with only a line in the changelog. So `require` in the connection string verifies again, as
it does with `SSL_CERT_FILE` set, which was the documented way to name a private authority.

rustls refuses a self-signed server certificate from `openssl req -x509`, because it is marked as an authority. The sink
accepts it when `sslrootcert` holds exactly that certificate.
