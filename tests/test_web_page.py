"""The status page of a real cluster in headless Chromium."""

import re
import time

import pytest
from local_cluster import SMALL_CLUSTER_OPTIONS, start_cluster
from playwright.sync_api import expect
from web_page import locate_field, open_healthy_page, search, sign_in

from harness.cluster import GATEWAY, wait_until

pytest_plugins = ["web_page"]
SURVEY_TIMEOUT_SECONDS, MAX_SURVEY_AGE_SECONDS = 1, 0.5


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("web"), *SMALL_CLUSTER_OPTIONS) as cluster:
        yield cluster


def expect_node_states(cluster, page, unreachable_names=()):
    expect(page.locator("#nodes tbody tr")).to_have_count(len(cluster.node_names))
    for name in [*unreachable_names, *cluster.node_names]:
        state = "unreachable" if name in unreachable_names else "voting" if name.startswith("verifier") else "ready"
        expect(page.locator(f'#nodes tr:has(td:text-is("{name}")) td').last).to_have_text(state)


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
        expect(page.locator("p:has(#height)")).to_have_css("opacity", "0.45")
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
    search(page, 14)
    expect(locate_field(page, "Balance")).to_contain_text("1,000,000")
    with cluster.pause_process(GATEWAY):
        page.get_by_role("button", name="Sign out").click()
        expect(page.get_by_label("API token")).to_be_visible()
        text = page.locator("body").text_content()
    assert "1,000,000" not in text and "verifier-0" not in text and "#" not in page.url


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
          for (const cell of document.querySelectorAll("#nodes td:last-child")) states.add(cell.textContent);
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
        expect(page.locator("#nodes td").first).to_be_visible()
        assert set(page.evaluate("[...states]")) == {"ready", "voting"}


def test_result_of_a_revoked_token_is_not_shown_to_the_next(cluster, page):
    tokens = [cluster.run_command("token", "create", name, f"--scopes={name}").strip() for name in ["read", "monitor"]]
    wait_until(lambda: cluster.send_raw_request(GATEWAY, "/v1/status", token=tokens[1])[0] == 200, "the tokens work")
    open_healthy_page(cluster, page, GATEWAY, tokens[0])
    search(page, 13)
    expect(locate_field(page, "Balance")).to_contain_text("1,000,000")
    cluster.run_command("token", "revoke", "read")
    expect(page.locator("#sign-in-error")).to_contain_text("unknown or revoked")
    sign_in(page, tokens[1])
    expect(page.locator("#server-state")).to_be_visible()
    assert locate_field(page, "Balance").count() == 0
    expect_node_states(cluster, page)


def test_view_is_shown_within_its_epoch(cluster, page):
    open_healthy_page(cluster, page, GATEWAY)
    for stake in [3, 2]:
        cluster.run_command("cluster", "set-stake", "verifier-1", stake)
    expect(page.locator("#view")).to_have_text(re.compile(r"^epoch 2, view \d{1,3}$"))
    expect_node_states(cluster, page)
