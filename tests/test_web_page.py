"""The status page of a real cluster in headless Chromium."""

import re

import pytest
from environment import require_program
from local_cluster import SMALL_CLUSTER_OPTIONS, make_transfer, start_cluster
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=30_000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("web"), *SMALL_CLUSTER_OPTIONS) as cluster:
        yield cluster


@pytest.fixture
def page():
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


def sign_in(page, token):
    page.get_by_label("API token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def look_up(page, kind, key):
    page.get_by_label("Kind").select_option(label=kind)
    page.get_by_label("Height or id").fill(str(key))
    page.get_by_role("button", name="Look up").click()


def locate_field(page, name):
    return page.locator(f'dt:text-is("{name}") + dd')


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
    expect(page.locator("#verifiers tbody tr")).to_have_count(4)
    expect(page.locator("#verifiers tbody tr").first).to_contain_text("3 (33.3%)")
    expect(page.locator("#verifiers td.ok").first).to_have_text("voting")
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
