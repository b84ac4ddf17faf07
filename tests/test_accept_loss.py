"""`accept-loss` checks the loss with the token that the operations guide gives every operator."""

from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster

from harness.cluster import wait_until


def test_read_token_suffices_and_a_missing_one_is_named(tmp_path):
    with start_cluster(tmp_path, *SMALL_CLUSTER_OPTIONS) as cluster:
        height = cluster.submit_transfers(make_transfer(1, 2, 1))[0]["height"]
        cluster.read_block(height, "verifier-0")
        token = cluster.run_command("token", "create", "operators", "--scopes=read")
        token_path = cluster.directory / "client/token"
        moved_path = token_path.rename(tmp_path / "token")
        try:
            error = cluster.run_failing_command("accept-loss", "--heights=1-1")
            assert "`read`" in error and "--force" not in error
            token_path.touch(0o600)
            token_path.write_text(token)
            # A node may not have read the new token yet.
            wait_until(
                lambda: "holds blocks" in cluster.run_failing_command("accept-loss", "--heights=1-1"),
                "the command names a holder",
                timeout=30,
            )
        finally:
            moved_path.replace(token_path)
