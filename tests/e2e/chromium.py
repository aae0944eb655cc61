"""Drives headless Chromium."""

import os

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness.local_cluster import wait_until

FLAGS = (
    "--headless",
    "--window-size=1440,1200",
    "--disable-dev-shm-usage",
    "--disable-background-networking",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
)


def start_browser(*extra_flags, uses_bidi=False):
    options = webdriver.ChromeOptions()
    options.set_capability("webSocketUrl", uses_bidi)
    for flag in (*FLAGS, *extra_flags):
        options.add_argument(flag)
    if not any(flag.startswith("--proxy-server=") for flag in extra_flags):
        options.add_argument("--no-proxy-server")
    # Hidden tabs then behave as they do for users.
    options.add_experimental_option("excludeSwitches", ["disable-background-timer-throttling"])
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium refuses to start as root without it.
    return webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)


def submit_text(browser, input_id, text):
    browser.find_element(By.ID, input_id).send_keys(text + "\n")


def read_text(browser, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText).join('\\n')"
    return browser.execute_script(script, selector)


def click_element(browser, selector):
    script = "const e = document.querySelector(arguments[0]); e?.click(); return e !== null"
    wait_until(lambda: browser.execute_script(script, selector))
