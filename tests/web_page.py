"""Drives the status page in headless Chromium. Tests import it before pytest loads it, hence PYTEST_DONT_REWRITE."""

import pytest
from environment import require_program
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=30_000)
# A busy machine can make one node slower than another. It is then called slow or loses its turns, and the page
# rightly says "degraded". Every other problem reaches the page.
IGNORE_SLOW_NODES_SCRIPT = """{
  const parseJson = JSON.parse;
  const slowSequencer = /is skipped, because (its|it repeatedly did not end)|slow nodes: /;
  // A gateway joins the messages of a sequencer's problems.
  const isIgnored = (problem) => problem.message.split("; ").every((message) => slowSequencer.test(message));
  JSON.parse = (...parameters) => {
    const reply = parseJson(...parameters);
    if (reply?.problems) reply.problems = reply.problems.filter((problem) => !isIgnored(problem));
    reply?.nodes?.forEach((node) => (node.slow = false));
    return reply;
  };
}"""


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


def open_healthy_page(cluster, page, server, token=None):
    page.goto(cluster.urls[server])
    sign_in(page, token or cluster.token)
    expect(page.locator("#server-state")).to_have_class("badge ok")


def search(page, text):
    page.get_by_label("Search text").fill(str(text))
    page.get_by_role("button", name="Search").click()


def locate_field(page, name):
    return page.locator(f'dt:text-is("{name}") + dd')
