"""An import that starts during an outage says how to continue."""


def test_import_that_cannot_read_its_accounts_says_to_run_it_again(start_local_cluster):
    cluster = start_local_cluster("--accounts=10")
    path = cluster.working_directory / "payment.csv"
    path.write_text("debit,credit,amount\n1,2,5\n")
    cluster.kill_nodes("verifier-0", "verifier-1", "verifier-2")
    error = cluster.run_failing_command("import", "transfers", path, "--timeout=2s")
    assert "cannot read the accounts" in error and "run the same command again" in error
