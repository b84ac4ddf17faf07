# A URL in place of a path became a local directory

**Found by** a user's attempt to keep the log in S3, at 602a616d. `backup --output s3://bucket/monday` and `archive_directory = "s3://bucket"` succeeded,
and wrote `./s3:/bucket/...`. The node then pruned, with its only copy on the same machine.

**Cause.** Every such string is a valid relative path.

**Fix.** `check_local_path` refuses a path whose first component ends with a colon. That also covers `s3:/bucket`, which Python's `pathlib` makes of the
URL, and `user@host:/path`. `main` applies it to every argument of type `PathBuf`, by walking the parsed arguments. The four path settings and
`ClusterDirectory` call it too. The client packages only read files, so a URL already fails there.

**Rejected.**
- A value parser on each of about 60 options: a new option would lack it, and clap's error quotes the value, which may hold a password.
- Any colon in the first component, as in rclone's `remote:path`: it would refuse `backup-12:30`, which works today.

**Cost.** A node whose `archive_directory` is a URL no longer starts. Its blocks are in the cluster directory, under `s3:`.

**Tests.** `url_in_place_of_a_path_is_refused_before_anything_is_written` and `every_path_setting_refuses_a_url`, which fail without the check.
`every_argument_that_names_a_file_has_the_checked_type` keeps an option of type `String` from escaping it.
