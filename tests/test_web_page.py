"""The status page of a real cluster in headless Chromium."""

import re
import time

import pytest
from environment import require_program
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster
from operation_requests import make_operation, submit_for_codes
from playwright.sync_api import expect, sync_playwright

from harness.cluster import GATEWAY, wait_until

expect.set_options(timeout=30_000)
SURVEY_TIMEOUT_SECONDS, MAX_SURVEY_AGE_SECONDS = 1, 0.5
# A busy machine can make one node slower than another. It is then called slow or loses its turns, and the page
# rightly says "degraded". Every other problem reaches the page.
IGNORE_SLOW_NODES_SCRIPT = """{
  const parseJson = Response.prototype.json;
  const slowSequencer = /is skipped, because (its|it repeatedly did not end)|slow nodes: /;
  // A gateway joins the messages of a sequencer's problems.
  const isIgnored = (problem) => problem.message.split("; ").every((message) => slowSequencer.test(message));
  Response.prototype.json = async function () {
    const reply = await parseJson.call(this);
    if (reply.problems) reply.problems = reply.problems.filter((problem) => !isIgnored(problem));
    reply.nodes?.forEach((node) => (node.slow = false));
    return reply;
  };
}"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("web"), *SMALL_CLUSTER_OPTIONS) as cluster:
        yield cluster


@pytest.fixture
def unfiltered_page():
    chromium_path = require_program("chromium", "chromium")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium_path, args=["--disable-quic"])
        page = browser.new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: "Content Security Policy" in message.text and errors.append(message.text))
        yield page
        browser.close()
        assert errors == []


@pytest.fixture
def page(unfiltered_page):
    unfiltered_page.add_init_script(IGNORE_SLOW_NODES_SCRIPT)
    return unfiltered_page


def sign_in(page, token):
    page.get_by_label("API token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def look_up(page, kind, key):
    page.get_by_label("Kind").select_option(label=kind)
    page.get_by_label("Height or id").fill(str(key))
    page.get_by_role("button", name="Look up").click()


def locate_field(page, name):
    return page.locator(f'dt:text-is("{name}") + dd')


def expect_node_states(cluster, page, unreachable_names=()):
    expect(page.locator("#nodes tbody tr")).to_have_count(len(cluster.node_names))
    for name in [*unreachable_names, *cluster.node_names]:
        state = "unreachable" if name in unreachable_names else "voting" if name.startswith("verifier") else "ready"
        expect(page.locator(f'#nodes tr:has(td:text-is("{name}")) td').last).to_have_text(state)


def open_healthy_page(cluster, page, server, token=None):
    page.goto(cluster.urls[server])
    sign_in(page, token or cluster.token)
    expect(page.locator("#server-state")).to_have_class("badge ok")


def test_page_shows_nothing_without_a_valid_token(cluster, page):
    page.goto(cluster.urls["verifier-0"])
    sign_in(page, "wrong")
    expect(page.locator("#sign-in-error")).to_contain_text("unknown or revoked")
    expect(page.locator("#dashboard")).to_be_hidden()
    sign_in(page, cluster.token)
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("API token")).to_be_visible()
    expect(page.locator("#dashboard")).to_be_hidden()


@pytest.mark.parametrize("server", ["verifier-0", "gateway"])
def test_page_is_live_and_makes_no_outside_request(cluster, page, server):
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    page.goto(cluster.urls[server])
    sign_in(page, cluster.token)

    expect(page.locator("#server-name")).to_have_text(server)
    expect(page.locator("#sequencer")).to_have_text(re.compile(r"sequencer-[01]"))
    expect(page.locator("#height")).to_have_text(re.compile(r"\d"))
    expect(page.locator("#height")).not_to_have_text(page.locator("#height").inner_text())
    expect_node_states(cluster, page)
    expect(page.locator('#nodes tr:has(td:text-is("verifier-0"))')).to_contain_text("3 (33.3%)")
    expect(page.locator("#rate-plot .line, #latency-plot .line")).to_have_count(2)
    assert all(url.startswith(cluster.urls[server] + "/") for url in requested_urls), requested_urls


def test_lookup_finds_a_transfer_its_block_and_its_account(cluster, page):
    [result] = cluster.submit_transfers(make_transfer(1, 2, 250))
    page.goto(cluster.urls["gateway"])
    sign_in(page, cluster.token)

    look_up(page, "Transfer", result["id"])
    expect(locate_field(page, "status")).to_have_text("committed")
    expect(locate_field(page, "entry.amount")).to_have_text("250")
    look_up(page, "Block", result["height"])
    expect(locate_field(page, "hash")).to_have_text(cluster.fetch_json(f"/v1/blocks/{result['height']}")["hash"])
    look_up(page, "Account", 2)
    expect(locate_field(page, "balance")).to_have_text("1000250")


def test_markup_in_a_lookup_stays_text(cluster, page):
    page.goto(cluster.urls["verifier-0"])
    sign_in(page, cluster.token)
    look_up(page, "Account", "<b>1</b>")
    expect(page.locator("#lookup-error")).to_contain_text("<b>1</b>")
    expect(page.locator("#lookup-error b")).to_have_count(0)


@pytest.mark.parametrize("server", ["verifier-0", "sequencer-0", "observer-0", GATEWAY])
def test_lost_quorum_shows_the_true_stake_and_the_dead_verifiers(tmp_path, page, server):
    with start_cluster(tmp_path, "--sequencers=2", "--verifiers=7", "--observers=1", "--accounts=10") as cluster:
        open_healthy_page(cluster, page, server)
        cluster.kill_nodes("verifier-2", "verifier-5")
        with cluster.pause_process("verifier-6"):
            expect(page.locator("#voting-stake")).to_have_text("57.1%")
            expect(page.locator("#quorum")).to_have_text("4 of 7 verifiers; below the quorum")
            expect(page.locator("#server-state.error")).to_have_text("the log has stopped")
            expect(page.locator("#notice")).to_contain_text("verifier-2, verifier-5, verifier-6")
            expect_node_states(cluster, page, ["verifier-2", "verifier-5", "verifier-6"])
        expect(page.locator("#voting-stake")).to_have_text("71.4%")
        expect(page.locator("#server-state.warning")).to_have_text("degraded")


@pytest.mark.parametrize("server", ["verifier-0", GATEWAY])
def test_dead_sequencers_are_shown_and_healthy_verifiers_stay_healthy(tmp_path, page, server):
    with start_cluster(tmp_path, "--sequencers=4", "--verifiers=4", "--accounts=10") as cluster:
        open_healthy_page(cluster, page, server)
        names = cluster.list_names("sequencer")
        cluster.kill_nodes(*names[:3])
        expect(page.locator("#server-state.warning")).to_have_text("degraded")
        expect_node_states(cluster, page, names[:3])
        expect(page.locator("#sequencer")).to_have_text(names[3])

        cluster.kill_nodes(names[3])
        expect(page.locator("#server-state")).to_have_class("badge error")
        expect(page.locator("#sequencer")).to_have_text("none")
        wait_until(lambda: cluster.read_metric("verifier-1", 'problem{kind="no_sequencer"}'), "a verifier notices")
        expect_node_states(cluster, page, names)


def test_figures_of_a_paused_server_are_dimmed_and_the_plot_has_a_gap(cluster, page):
    open_healthy_page(cluster, page, "observer-0")
    expect(page.locator("#rate-plot .line")).to_have_count(1)
    with cluster.pause_process("observer-0"):
        # Less than the timeout of the page's requests.
        expect(page.locator("#server-state")).to_have_text("unreachable", timeout=6000)
        expect(page.locator("[data-source]:not(.stale)")).to_have_count(0)
        expect(page.locator("#height")).to_have_css("opacity", "0.45")
        expect(page.locator(".card:has(#height) .age")).to_have_text(re.compile(r"[4-9] s old"))
    expect(page.locator(".stale")).to_have_count(0)
    expect(page.locator("#rate-plot .line")).to_have_count(2)


def record_texts(page, selector):
    """Makes `window.texts` collect every text that `selector` shows."""
    page.evaluate(
        """(selector) => {
          window.texts = new Set();
          new MutationObserver(() => texts.add(document.querySelector(selector).textContent))
            .observe(document, { childList: true, subtree: true });
        }""",
        selector,
    )


def test_sign_out_clears_the_page_while_the_server_is_paused(cluster, page):
    open_healthy_page(cluster, page, GATEWAY)
    look_up(page, "Account", 14)
    expect(locate_field(page, "balance")).to_have_text("1000000")
    with cluster.pause_process(GATEWAY):
        # One script, because Playwright waits for a pending navigation before it reads the page.
        text = page.evaluate("() => (document.getElementById('sign-out').click(), document.body.textContent)")
    assert "1000000" not in text and "verifier-0" not in text
    expect(page.get_by_label("API token")).to_be_visible()


def test_resumed_gateway_does_not_say_that_the_log_has_stopped(cluster, page):
    open_healthy_page(cluster, page, GATEWAY)
    record_texts(page, "#server-state")
    with cluster.pause_process(GATEWAY):
        expect(page.locator(".card:has(#height) .age")).to_have_text(re.compile(r"([5-9]|\d\d) s old"))
    expect(page.locator("#server-state")).to_have_class("badge ok")
    assert not {"the log has stopped", "no new blocks"} & set(page.evaluate("[...texts]"))


def test_end_of_a_stall_puts_no_history_at_risk(tmp_path, page):
    with start_cluster(tmp_path, "--sequencers=2", "--verifiers=7", "--observers=1", "--accounts=10") as cluster:
        open_healthy_page(cluster, page, GATEWAY)
        record_texts(page, "#notice")
        names = cluster.list_names("sequencer")
        cluster.kill_nodes(*names)
        # Longer than a statement of holdings is current.
        page.wait_for_timeout(9000)
        cluster.run_command("cluster", "up")
        wait_until(lambda: all(cluster.fetch_status(name)["history_safe"] for name in names), "the history is safe")
        cluster.read_block(cluster.wait_for_head()["height"] + 15)
        expect(page.locator("#server-state")).to_have_class("badge ok")
        assert not [text for text in page.evaluate("[...texts]") if "heights" in text]


def fetch_timely_survey(cluster, server):
    """Returns None if the survey reached its timeout. A node that was not scheduled is then rightly `unreachable`."""
    start = time.monotonic()
    survey = cluster.fetch_json("/v1/nodes", server=server)
    if time.monotonic() - start < SURVEY_TIMEOUT_SECONDS:
        return survey
    time.sleep(MAX_SURVEY_AGE_SECONDS)


def test_reload_on_a_healthy_cluster_never_shows_a_failed_node(cluster, page):
    def relay_survey(route):
        route.fulfill(json=wait_until(lambda: fetch_timely_survey(cluster, "verifier-3"), "a survey is in time"))

    page.route("**/v1/nodes*", relay_survey)
    open_healthy_page(cluster, page, "verifier-3")
    page.add_init_script(
        """window.states = new Set();
        new MutationObserver(() => {
          for (const cell of document.querySelectorAll("td:last-child")) states.add(cell.textContent);
        }).observe(document, { childList: true, subtree: true });"""
    )

    def fetch_healthy_survey():
        survey = cluster.fetch_json("/v1/nodes", server="verifier-3")
        return {node["state"] for node in survey["nodes"]} == {"ready", "voting"} and survey

    # A page that infers states from the latest certificate is right whenever every verifier has signed it.
    for index in range(5):
        if index == 1:
            # One slow survey must not fail the further reloads.
            survey = wait_until(fetch_healthy_survey, "every node works")
            page.route("**/v1/nodes*", lambda route, _request, survey=survey: route.fulfill(json=survey))
        page.reload()
        expect(page.locator("#rate-plot .line")).to_have_count(1)
        expect(page.locator("td").first).to_be_visible()
        assert set(page.evaluate("[...states]")) == {"ready", "voting"}


def test_slow_lookup_does_not_replace_a_later_one(cluster, page):
    open_healthy_page(cluster, page, GATEWAY)
    delayed_routes = []
    page.route("**/v1/accounts/11?*", lambda route: delayed_routes.append(route))
    look_up(page, "Account", 11)
    look_up(page, "Account", 12)
    expect(locate_field(page, "id")).to_have_text("12")
    with page.expect_request_finished(lambda request: "/accounts/11" in request.url):
        delayed_routes[0].continue_()
    page.wait_for_timeout(500)
    assert locate_field(page, "id").inner_text() == "12"


def test_result_of_a_revoked_token_is_not_shown_to_the_next(cluster, page):
    tokens = [cluster.run_command("token", "create", name, f"--scopes={name}").strip() for name in ["read", "monitor"]]
    wait_until(lambda: cluster.send_raw_request(GATEWAY, "/v1/status", token=tokens[1])[0] == 200, "the tokens work")
    open_healthy_page(cluster, page, GATEWAY, tokens[0])
    look_up(page, "Account", 13)
    expect(locate_field(page, "balance")).to_have_text("1000000")
    cluster.run_command("token", "revoke", "read")
    expect(page.locator("#sign-in-error")).to_contain_text("unknown or revoked")
    sign_in(page, tokens[1])
    expect(page.locator("#server-state")).to_be_visible()
    assert locate_field(page, "balance").count() == 0
    expect_node_states(cluster, page)


def test_id_that_was_never_sent_is_not_called_pending(cluster, page):
    open_healthy_page(cluster, page, GATEWAY)
    look_up(page, "Transfer", make_transfer(1, 2, 1)["id"])
    expect(page.locator(".card:has(#lookup)")).to_contain_text("Not in the log")
    expect(page.locator(".card:has(#lookup)")).not_to_contain_text("pending")


@pytest.mark.parametrize("server", ["verifier-0", GATEWAY])
def test_lookup_says_what_became_of_a_hold(cluster, page, server):
    holds = [
        make_operation("hold", debit="20", credit="21", amount=250, timeout_seconds=seconds, reference="INV-77")
        for seconds in [600, 600, 600, 1]
    ]
    ends = [
        make_operation("capture", hold_id=holds[1]["id"], amount=200),
        make_operation("void", hold_id=holds[2]["id"]),
    ]
    assert {*submit_for_codes(cluster, *holds), *submit_for_codes(cluster, *ends)} == {"committed"}
    wait_until(
        lambda: cluster.send_request(f"/v1/holds/{holds[3]['id']}?fresh=true", server=server)[0] == 404,
        "the hold has expired",
    )
    open_healthy_page(cluster, page, server)
    for hold, text in zip(holds, ["is open until", "was captured for 200", "was voided", "expired"], strict=True):
        look_up(page, "Transfer", hold["id"])
        expect(page.locator(".card:has(#lookup)")).to_contain_text(f"The hold {text}")
        expect(locate_field(page, "entry.reference")).to_have_text("INV-77")


def test_view_is_shown_within_its_epoch(cluster, page):
    open_healthy_page(cluster, page, GATEWAY)
    for stake in [3, 2]:
        cluster.run_command("cluster", "set-stake", "verifier-1", stake)
    expect(page.locator("#view")).to_have_text(re.compile(r"^epoch 2, view \d{1,3}$"))
    expect_node_states(cluster, page)
