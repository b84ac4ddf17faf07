"""The explorer of the status page, as support, fraud and audit staff use it."""

import re

import pytest
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster
from operation_requests import make_operation, submit_for_codes
from playwright.sync_api import expect
from web_page import locate_field, search, sign_in

from harness.cluster import GATEWAY, wait_until

pytest_plugins = ["web_page"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("explorer"), *SMALL_CLUSTER_OPTIONS) as cluster:
        yield cluster


def open_page(cluster, page, server=GATEWAY):
    """The page reads at the server's own height, which first has to include what the test has submitted."""
    cluster.fetch_json("/v1/accounts/1?fresh=true", server=server)
    page.goto(cluster.urls[server])
    sign_in(page, cluster.token)


def expect_title(page, title):
    expect(page.locator("#lookup-result h3")).to_have_text(title)


def locate_column(page, number):
    return page.locator(f".entries td:nth-child({number})")


@pytest.mark.parametrize(("server", "payer", "payee"), [("observer-0", 1, 2), (GATEWAY, 3, 4)])
def test_links_lead_from_a_transfer_to_its_block_and_the_history_of_its_account(cluster, page, server, payer, payee):
    results = cluster.submit_transfers(*(make_transfer(payer, payee, amount) for amount in range(1, 26)))
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    open_page(cluster, page, server)

    search(page, results[0]["id"])
    expect(locate_field(page, "Status")).to_have_text("committed")
    expect(locate_field(page, "Amount")).to_have_text("1 XTS (minor units)")
    locate_field(page, "Block").get_by_role("link").click()
    block = cluster.fetch_json(f"/v1/blocks/{results[0]['height']}")
    expect(locate_field(page, "Hash")).to_have_text(block["hash"])
    expect(locate_column(page, 8)).to_have_text([f"{amount} XTS" for amount in range(1, 21)])
    page.get_by_role("link", name="More entries").click()
    expect(locate_column(page, 8)).to_have_text([f"{amount} XTS" for amount in range(21, 26)])

    locate_column(page, 5).first.get_by_role("link").click()
    expect_title(page, f"Account {payee}")
    expect(locate_field(page, "Balance")).to_have_text("1,000,325 XTS (minor units)")
    expected_balances = [f"{1_000_000 + sum(range(count + 1)):,} XTS" for count in range(25, 0, -1)]
    expect(locate_column(page, 9)).to_have_text(expected_balances[:20])
    page.get_by_role("link", name="Older").click()
    expect(locate_column(page, 9)).to_have_text(expected_balances[20:])
    locate_column(page, 1).last.get_by_role("link").click()
    expect(locate_field(page, "Id")).to_have_text(results[0]["id"])
    page.go_back()
    expect(locate_column(page, 9)).to_have_text(expected_balances[20:])
    assert all(url.startswith(cluster.urls[server] + "/") for url in requested_urls), requested_urls


def test_url_of_a_search_opens_it_after_signing_in(cluster, page):
    open_page(cluster, page)
    search(page, "account 5")
    expect_title(page, "Account 5")
    url = page.url
    page.get_by_role("button", name="Sign out").click()
    page.goto("about:blank")
    page.goto(url)
    sign_in(page, cluster.token)
    expect(locate_field(page, "Balance")).to_contain_text("1,000,000")


def test_search_recognizes_what_it_is_given(cluster, page):
    [result] = cluster.submit_transfers(make_transfer(6, 7, 1))
    phone_number = 254712345678
    opening = make_operation("open_account", account=str(phone_number), currency="KES", account_kind="wallet")
    assert submit_for_codes(cluster, opening) == ["committed"]
    block = cluster.read_block(max(12, result["height"]))
    cluster.read_block(block["height"] + 1)
    open_page(cluster, page)
    for text, title in [
        (f' "{result["id"].upper()}" ', f"Operation {result['id']}"),
        ("+254 712-345-678", f"Account {phone_number}"),
        (result["id"].replace("-", ""), f"Operation {result['id']}"),
        ("0,012", "Block 12"),
        (f"Position: {result['position']}", f"Position {result['position']:,}"),
        (block["timestamp"], f"Block {block['height']:,}"),
        ("11", "Account 11"),
    ]:
        search(page, text)
        expect_title(page, title)
    page.get_by_role("link", name="Block 11").click()
    expect_title(page, "Block 11")
    for text, message in [
        ("987654321987", "is no account id, final height or log position"),
        (2**64, "above the largest account id"),
        (block["hash"], "a hash cannot be looked up"),
        ("2027-01-10", "needs a time and a zone"),
    ]:
        search(page, text)
        expect(page.locator("#lookup-error")).to_contain_text(message)


def test_markup_in_a_search_a_link_and_a_reference_stays_text(cluster, page):
    cluster.submit_transfers(make_transfer(8, 9, 1, reference="<b>1</b>"))
    open_page(cluster, page, "verifier-0")
    search(page, "<b>1</b>")
    expect(page.locator("#lookup-error")).to_contain_text("<b>1</b>")
    assert page.locator("b").count() == 0
    page.goto(cluster.urls["verifier-0"] + "/#/accounts/../<b>1</b>")
    expect(page.locator("#lookup-error")).to_contain_text("names no account")
    assert page.locator("b").count() == 0
    search(page, 9)
    expect(locate_column(page, 6)).to_have_text(["<b>1</b>"])
    assert page.locator("b").count() == 0


def test_slow_lookup_does_not_replace_a_later_one(cluster, page):
    open_page(cluster, page)
    page.route("**/v1/accounts/11?*", lambda _route: None)
    with page.expect_request("**/v1/accounts/11?*"):
        search(page, 11)
    with page.expect_event("requestfailed", lambda request: "/accounts/11" in request.url):
        search(page, 12)
    expect_title(page, "Account 12")
    assert page.url.endswith("#/accounts/12") and page.locator("#lookup-error").inner_text() == ""


def test_id_that_was_never_sent_is_not_called_pending(cluster, page):
    open_page(cluster, page)
    search(page, make_transfer(1, 2, 1)["id"])
    expect(page.locator("#explorer")).to_contain_text("Not in the log")
    expect(page.locator("#explorer")).not_to_contain_text("pending")


@pytest.mark.parametrize("server", ["verifier-0", GATEWAY])
def test_hold_between_busy_accounts_says_how_it_ended(cluster, page, server):
    holds = [
        make_operation("hold", debit="20", credit="21", amount=250, timeout_seconds=seconds, reference="INV-77")
        for seconds in [600, 600, 600, 1]
    ]
    ends = [
        make_operation("capture", hold_id=holds[1]["id"], amount=200),
        make_operation("void", hold_id=holds[2]["id"]),
    ]
    assert {*submit_for_codes(cluster, *holds)} == {"committed"}
    for _ in range(3):
        cluster.submit_transfers(*(make_transfer(20, 21, 1) for _ in range(4_000)))
    assert {*submit_for_codes(cluster, *ends)} == {"committed"}
    wait_until(
        lambda: cluster.send_request(f"/v1/holds/{holds[3]['id']}?fresh=true", server=server)[0] == 404,
        "the hold has expired",
    )
    open_page(cluster, page, server)
    for hold, text in zip(holds, ["is open until", "was captured for 200 XTS", "was voided", "expired"], strict=True):
        search(page, hold["id"])
        expect(page.locator(".summary")).to_contain_text(f"The hold {text}")
        expect(locate_field(page, "Reference")).to_have_text("INV-77")


def test_rejected_capture_shows_the_accounts_of_its_hold_or_none(cluster, page):
    hold = make_operation("hold", debit="30", credit="31", amount=250, timeout_seconds=600)
    captures = [make_operation("capture", hold_id=id, amount=300) for id in (hold["id"], make_transfer(1, 2, 1)["id"])]
    assert submit_for_codes(cluster, hold, *captures) == ["committed", "exceeds_hold", "unknown_hold"]
    open_page(cluster, page)
    search(page, captures[0]["id"])
    expect(locate_field(page, "Status")).to_have_text("rejected: exceeds hold")
    assert [locate_field(page, name).inner_text() for name in ("From", "To")] == ["30", "31"]
    expect(locate_field(page, "Amount")).to_have_text("300 XTS (minor units)")
    search(page, captures[1]["id"])
    expect(locate_field(page, "Status")).to_have_text("rejected: unknown hold")
    assert [locate_field(page, name).count() for name in ("From", "To", "Account")] == [0, 0, 0]


def test_sequencer_shows_an_account_and_says_why_it_has_no_history(cluster, page):
    open_page(cluster, page, "sequencer-0")
    search(page, "account 40")
    expect(locate_field(page, "Balance")).to_contain_text("1,000,000")
    expect(page.locator("#lookup-result .error")).to_have_text(re.compile("^No history: .+"))


@pytest.mark.parametrize(("server", "stage"), [("verifier-0", "Syncing the first vote"), (GATEWAY, "In the cluster")])
def test_page_shows_where_payments_spend_their_time(cluster, page, server, stage):
    open_page(cluster, page, server)
    row = page.locator(f'#stages tr:has(td:text-is("{stage}"))')

    def read_row_after_a_payment():
        cluster.submit_transfers(make_transfer(50, 51, 1))
        return "".join(row.all_inner_texts())

    assert re.search(r"\d+\.\d ms$", wait_until(read_row_after_a_payment, f"{server} has timed a payment"))


def test_server_that_is_down_is_named_and_signing_out_needs_none(tmp_path, page):
    with start_cluster(tmp_path, "--sequencers=1", "--verifiers=1", "--accounts=10") as cluster:
        open_page(cluster, page, "verifier-0")
        expect(page.locator("#server-name")).to_have_text("verifier-0")
        cluster.kill_nodes("verifier-0")
        search(page, 1)
        expected_text = f"the server at {cluster.urls['verifier-0'].removeprefix('http://')} is down or unreachable"
        expect(page.locator("#lookup-error")).to_contain_text(expected_text)
        expect(page.locator("#notice")).to_contain_text(expected_text)
        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_label("API token")).to_be_visible()
