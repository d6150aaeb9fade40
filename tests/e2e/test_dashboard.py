"""Drives the dashboard in Chromium, with a viewer's certificate, on a pool of 12,000 disks.

Screenshots go to build/release/screenshots.
"""

import os
import subprocess
from unittest import mock

import pytest
from local_cluster import BUILD_DIRECTORY, connect_nbd, wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select
from synthetic_fleet import create_attached_disks, make_disks, run_synthetic_hosts

HOST_COUNT = 40
SCREENSHOT_DIRECTORY = BUILD_DIRECTORY / "screenshots"


@pytest.fixture
def large_cluster(start_cluster):
    cluster = start_cluster(hosts=1, managers=2, etcd=1)
    disks = make_disks(11_999, total_reservation=0.1 * cluster.get_status()["capacity_iops"])
    disks.append({"name": "unmet-ledger", "size_bytes": 1 << 30, "reservation": 200, "limit": 300})
    with run_synthetic_hosts(cluster, HOST_COUNT, redirected_count=2):
        create_attached_disks(cluster, disks, HOST_COUNT)
        yield cluster


def import_credentials(credentials, home):
    """Follows docs/monitoring.md."""
    database = home / ".pki/nssdb"
    database.mkdir(parents=True)
    p12 = home / "viewer.p12"
    commands = [
        f"openssl pkcs12 -export -in identity.crt -inkey identity.key -out {p12} -passout pass:a",
        f"certutil -d sql:{database} -N --empty-password",
        f"pk12util -d sql:{database} -i {p12} -W a",
        f"certutil -d sql:{database} -A -n flowdisk -t C,, -i ca.crt",
    ]
    for command in commands:
        subprocess.run(command.split(), cwd=credentials, check=True)


@pytest.fixture
def page(large_cluster, tmp_path):
    import_credentials(large_cluster.get_credentials_directory("viewer"), tmp_path)
    options = webdriver.ChromeOptions()
    # Chromium's sandbox refuses to run as root. The resolver rule keeps the browser on loopback.
    for argument in (
        "headless",
        "no-sandbox",
        "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
    ):
        options.add_argument("--" + argument)
    selection = {
        f"{url},*": {"setting": {"filters": [{}]}} for url in large_cluster.list_manager_urls()
    }
    options.add_experimental_option(
        "prefs", {"profile.content_settings.exceptions.auto_select_certificate": selection}
    )
    with mock.patch.dict(os.environ, HOME=str(tmp_path)):
        driver = webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options)
    with driver:
        yield driver


def list_texts(page, selector):
    script = "return [...document.querySelectorAll(arguments[0])].map((node) => node.innerText)"
    return page.execute_script(script, selector)


def wait_for_text(page, selector, text):
    wait_until(lambda: text in "\n".join(list_texts(page, selector)), f"{selector} shows {text}")


def save_screenshot(page, name):
    SCREENSHOT_DIRECTORY.mkdir(exist_ok=True)
    height = page.execute_script("return document.body.scrollHeight + outerHeight - innerHeight")
    page.set_window_size(page.get_window_size()["width"], height)
    page.save_screenshot(str(SCREENSHOT_DIRECTORY / f"{name}.png"))


def check_overview(page):
    wait_for_text(page, "#flows tr:nth-child(2)", "unmet-ledger\tunmet\tslow server")
    wait_for_text(page, "#tiles", "Unmet reservations\n1\n11,999 flows ok")
    wait_until(lambda: list_texts(page, "#hosts td:first-child") == ["synthetic-0", "synthetic-1"])
    assert len(list_texts(page, "#servers .badge")) == 4
    assert len(list_texts(page, "*")) < 2000
    sizes = page.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.encodedBodySize)"
    )
    assert 0 < max(sizes) < 50_000
    assert [entry for entry in page.get_log("browser") if entry["source"] != "network"] == []
    save_screenshot(page, "overview")


def check_search_and_chart(page, large_cluster):
    page.find_element(By.ID, "search").send_keys("payments-11972")
    wait_until(lambda: list_texts(page, "#flows button") == ["payments-11972"])
    page.find_element(By.CSS_SELECTOR, "#flows button").click()
    wait_for_text(page, "#flow-name", "payments-11972")
    disk = large_cluster.run_json("disk", "show", "payments-11972")
    expected_legend = [f"reservation {disk['reservation']}", f"limit {disk['limit']}"]
    assert list_texts(page, "#flow-chart .legend span")[:2] == expected_legend
    script = "return document.querySelector('#flow-chart polyline.accent').points.length"
    point_count = page.execute_script(script)
    wait_until(lambda: page.execute_script(script) > point_count, "the chart advances")
    assert page.switch_to.active_element.text == "payments-11972"
    Select(page.find_element(By.ID, "status-filter")).select_by_visible_text("unmet")
    wait_for_text(page, "#flows", "None")
    page.find_element(By.ID, "search").clear()
    large_cluster.run("disk", "detach", "payments-11972")
    wait_for_text(page, "#flow-name", "unmet-ledger")


def check_narrow_window(page):
    page.set_window_size(500, 900)
    page.refresh()
    wait_for_text(page, "#flows", "unmet-ledger")
    assert page.execute_script("return document.documentElement.scrollWidth <= innerWidth")
    save_screenshot(page, "narrow")


def check_link_to_leader(page, large_cluster):
    (url,) = set(large_cluster.list_manager_urls()) - {large_cluster.get_leader_url()}
    page.get(url)
    wait_for_text(page, "#connection-error", "does not lead. Open the leader")
    page.execute_script("document.querySelector('#connection-error a').click()")
    wait_for_text(page, "#flows", "unmet-ledger")


def check_rebuild_progress(page, large_cluster):
    with connect_nbd(large_cluster.create_attached_disk("data", reservation=2000)) as handle:
        handle.pwrite(os.urandom(32 << 20), 0)
    remaining_servers = ["server-1", "server-2", "server-3"]
    large_cluster.control("slow", *remaining_servers, speed=0.02)
    large_cluster.control("kill", "server-0")
    wait_for_text(page, "#servers tr:nth-child(2)", "server-0\tdown")
    wait_for_text(page, "#tiles", " left")
    save_screenshot(page, "rebuild")
    large_cluster.control("slow", *remaining_servers, speed=1)
    wait_for_text(page, "#tiles", "Rebuild\nNone")


def check_markup_stays_text(page, large_cluster):
    _, server = large_cluster.send_request("GET", "/v1/servers/server-0")
    assert large_cluster.send_request("DELETE", "/v1/servers/server-0")[0] == 200
    replacement = {"name": "new", "addresses": server["addresses"], "failure_domain": "<b>R&D</b>"}
    assert large_cluster.send_request("POST", "/v1/servers", replacement)[0] == 201
    wait_for_text(page, "#servers", "<b>R&D</b>")


def test_dashboard_with_12000_disks(page, large_cluster):
    """One test, because the cluster and the browser take longer to start than the checks run."""
    page.set_window_size(1400, 1000)
    check_link_to_leader(page, large_cluster)
    leader = large_cluster.get_status()["leader"]
    large_cluster.control("kill", *set(large_cluster.list_node_names("manager")) - {leader})
    check_overview(page)
    check_search_and_chart(page, large_cluster)
    page.refresh()
    check_rebuild_progress(page, large_cluster)
    check_markup_stays_text(page, large_cluster)
    check_narrow_window(page)
    large_cluster.control("kill", leader)
    wait_for_text(page, "#health", "unknown")
    wait_for_text(page, "#connection-error", "No current data")
