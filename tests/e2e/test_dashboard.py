"""Drives the dashboard in Chromium, with a viewer's certificate, on a pool of 12,000 disks.

Screenshots go to build/release/screenshots.
"""

import os
import re
import subprocess
from unittest import mock

import nbd
import pytest
from local_cluster import BUILD_DIRECTORY, REPOSITORY, connect_nbd, wait_until
from selenium import webdriver
from selenium.webdriver import ActionChains
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select
from synthetic_fleet import create_attached_disks, make_disks, run_synthetic_hosts

HOST_COUNT = 40
SCREENSHOT_DIRECTORY = BUILD_DIRECTORY / "screenshots"


@pytest.fixture
def large_cluster(start_cluster):
    cluster = start_cluster(hosts=1, managers=3, etcd=1)
    disks = make_disks(11_999, total_reservation=0.1 * cluster.get_status()["capacity_iops"])
    disks.append({"name": "unmet-ledger", "size_bytes": 1 << 30, "reservation": 200, "limit": 300})
    with run_synthetic_hosts(cluster, HOST_COUNT, redirected_count=2):
        create_attached_disks(cluster, disks, HOST_COUNT)
        yield cluster


def import_credentials(pool_directory, home):
    """Runs the commands of the section "Dashboard" of docs/monitoring.md as they are written."""
    section = (REPOSITORY / "docs/monitoring.md").read_text().partition("\n## Dashboard\n")[2]
    commands = re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1]
    environment = {**os.environ, "HOME": str(home)}
    command = ["bash", "-e", "-c", commands]
    subprocess.run(command, cwd=pool_directory, env=environment, input=b"", check=True, timeout=60)


@pytest.fixture
def page(large_cluster, tmp_path):
    import_credentials(large_cluster.directory, tmp_path)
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


def click_element(page, selector):
    """Leaves the pointer where it is."""
    page.execute_script("document.querySelector(arguments[0]).click()", selector)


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
    page.find_element(By.ID, "search").send_keys("PayMents-11972")
    wait_until(lambda: list_texts(page, "#flows button") == ["payments-11972"])
    page.find_element(By.CSS_SELECTOR, "#flows button").click()
    wait_for_text(page, "#flow-name", "payments-11972")
    disk = large_cluster.run_json("disk", "show", "payments-11972")
    expected_legend = [f"reservation {disk['reservation']}", f"limit {disk['limit']}"]
    wait_until(lambda: list_texts(page, "#flow-chart .legend span")[:2] == expected_legend)
    script = "return document.querySelector('#flow-chart path.accent').getAttribute('d').length"
    path_length = page.execute_script(script)
    wait_until(lambda: page.execute_script(script) > path_length, "the chart advances")
    assert page.switch_to.active_element.text == "payments-11972"
    large_cluster.run("disk", "detach", "payments-11972")
    page.refresh()
    wait_for_text(page, "#flows", "payments-11972\tdetached")
    wait_for_text(page, "#diagnosis", "The disk is not attached.")
    Select(page.find_element(By.ID, "status-filter")).select_by_visible_text("unmet")
    wait_for_text(page, "#flows", "None")
    assert list_texts(page, "#flow-name") == ["payments-11972"]
    page.find_element(By.ID, "search").clear()
    click_element(page, "#clear-selection")
    wait_for_text(page, "#flow-name", "unmet-ledger")
    wait_for_text(page, "#diagnosis", "reserved IOPS in the last 5 s: slow_server")


def check_rows_stay_under_the_pointer(page, large_cluster):
    """Detaching the first row's disk would move every row, and so would the problem list."""
    page.get(large_cluster.get_leader_url())
    wait_for_text(page, "#flows tr:nth-child(2)", "unmet-ledger")
    row = page.find_element(By.CSS_SELECTOR, "#flows tr:nth-child(4)")
    ActionChains(page).move_to_element(row).perform()
    script = "return arguments[0].getBoundingClientRect().top"
    expected = (
        list_texts(page, "#flows button"),
        pytest.approx(page.execute_script(script, row), abs=1),
    )
    large_cluster.run("disk", "detach", "unmet-ledger")
    wait_for_text(page, "#flows td.stale", "unmet-ledger")
    assert (list_texts(page, "#flows button"), page.execute_script(script, row)) == expected
    ActionChains(page).move_to_element(page.find_element(By.ID, "search")).perform()
    wait_until(lambda: "unmet-ledger" not in list_texts(page, "#flows button"))


def wait_for_miss(page, large_cluster, uri):
    """The page shows the flow of `uri`, which reserves 1,000,000 IOPS."""
    servers = large_cluster.list_node_names("server")
    large_cluster.control("slow", *servers, speed=0.1)
    with connect_nbd(uri) as handle:

        def read_and_find_miss():
            while handle.aio_in_flight() < 32:
                handle.aio_pread(nbd.Buffer(1 << 20), 0)
            while handle.poll(0):
                pass
            return list_texts(page, "#flow-chart rect.band") and list_texts(
                page, "#latency-chart rect"
            )

        wait_until(read_and_find_miss)
    large_cluster.control("slow", *servers, speed=1)
    wait_until(lambda: re.search(r"\d s\t[\d,]+ of 1,000,000", list_texts(page, "#misses")[0]))


def check_latency_and_past_misses(page, large_cluster):
    uri = large_cluster.create_attached_disk("Ledger-2", reservation=10**6, allow_overcommit=True)
    page.get(large_cluster.get_leader_url() + "/#disk=Ledger-2")
    wait_for_miss(page, large_cluster, uri)
    assert re.match(r"read(\t([\d.]+ m?s|–)){6}", list_texts(page, "#latency tr")[1])
    save_screenshot(page, "disk")
    large_cluster.run("disk", "set-policy", "Ledger-2", reservation=0)
    wait_for_text(page, "#flow-chart .legend", "reservation none")

    # Each forced attachment is an event, so the miss leaves the first page.
    for index in range(14):
        large_cluster.attach_disk("payments-11972", f"synthetic-{10 + index}", force=True)
    wait_until(lambda: "Ledger-2" not in list_texts(page, "#events")[0])
    click_element(page, "#older-events")
    wait_for_text(page, "#events", "Ledger-2")
    click_element(page, "#all-misses")
    wait_until(lambda: set(list_texts(page, "#events button")) == {"Ledger-2"})
    assert re.search(r"reservation_unmet\tLedger-2\t[\d.]+ s", list_texts(page, "#events")[0])


def check_no_other_disk_is_shown(page, large_cluster):
    url = large_cluster.get_leader_url()
    page.get(url + "/#disk=nope")
    wait_for_text(page, "#diagnosis", "No disk or attached snapshot has the name nope.")
    assert list_texts(page, "#flow-name") == ["nope"]

    large_cluster.run("disk", "detach", "Ledger-2", force=True)
    large_cluster.run("disk", "delete", "Ledger-2", purge=True)
    large_cluster.run("disk", "create", "Ledger-2", size="1G")
    page.get(url + "/#disk=Ledger-2&event_type=reservation_unmet&event_disk=Ledger-2")
    wait_for_text(page, "#disk-state", "detached")
    assert list_texts(page, "#misses") == ["None"]
    click_element(page, "#events button")
    wait_for_text(page, "#diagnosis", "has the name Ledger-2 and the id")

    page.get(url + "/#status=mistyped")
    wait_for_text(page, "#connection-error", "Reset the filters")
    click_element(page, "#connection-error a")
    wait_until(lambda: not page.find_element(By.ID, "connection-error").is_displayed())


def check_misses_of_a_snapshot(page, large_cluster):
    large_cluster.run("snapshot", "create", "data@night")
    rates = {"reservation": 10**6, "allow_overcommit": True}
    uri = large_cluster.run("snapshot", "attach", "data@night", host="host-0", **rates).stdout
    page.get(large_cluster.get_leader_url() + "/#event_type=snapshot_attached")
    wait_for_text(page, "#events tr:nth-child(2)", "snapshot_attached\tdata@night")
    click_element(page, "#events button")
    wait_for_text(page, "#flow-name", "data@night@host-0")
    wait_for_miss(page, large_cluster, uri.strip())
    click_element(page, "#all-misses")
    wait_for_text(page, "#events", "reservation_unmet\tdata@night")
    assert set(list_texts(page, "#events button")) == {"data@night"}
    large_cluster.run("snapshot", "detach", "data@night", host="host-0", force=True)


def check_narrow_window(page, large_cluster):
    page.set_window_size(500, 900)
    page.get(large_cluster.get_leader_url())
    wait_for_text(page, "#flows", "payments")
    assert page.execute_script("return document.documentElement.scrollWidth <= innerWidth")
    save_screenshot(page, "narrow")


def check_follower_leads_to_the_leader(page, large_cluster):
    leader_url = large_cluster.get_leader_url()
    page.get(min(set(large_cluster.list_manager_urls()) - {leader_url}))
    wait_for_text(page, "#flows", "unmet-ledger")
    assert page.current_url.startswith(leader_url)
    assert large_cluster.get_status()["dashboard_url"] == leader_url


def check_silent_leader_is_left(page, large_cluster):
    page.get(large_cluster.get_leader_url())
    leader = large_cluster.get_status()["leader"]
    wait_for_text(page, "#summary", f"leader {leader}")
    large_cluster.control("pause", leader)
    wait_for_text(page, "#summary", f"leader {large_cluster.get_status()['leader']}")
    large_cluster.control("resume", leader)


def check_loss_of_the_leader(page, large_cluster):
    page.get(large_cluster.get_leader_url() + "/#disk=data")
    wait_for_text(page, "#flow-name", "data")
    large_cluster.control("kill", large_cluster.get_status()["leader"])
    wait_for_text(page, "#summary", f"leader {large_cluster.get_status()['leader']}")
    wait_for_text(page, "#flow-name", "data")
    large_cluster.control("kill", *large_cluster.list_node_names("manager"))
    wait_for_text(page, "#health", "unknown")
    wait_for_text(page, "#connection-error", "this manager does not answer. Open manager-")
    wait_until(lambda: re.match(r"data is ([4-9]|\d\d) s old", list_texts(page, "#age")[0]))
    save_screenshot(page, "stale")


def check_server_on_leave(page, large_cluster):
    large_cluster.control("stop", "server-0", planned=True)
    wait_for_text(page, "#servers", "server-0\ton leave")
    large_cluster.control("start", "server-0")
    wait_for_text(page, "#servers", "server-0\tup")
    large_cluster.run("wait")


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
    check_follower_leads_to_the_leader(page, large_cluster)
    check_overview(page)
    check_search_and_chart(page, large_cluster)
    check_rows_stay_under_the_pointer(page, large_cluster)
    check_latency_and_past_misses(page, large_cluster)
    check_no_other_disk_is_shown(page, large_cluster)
    check_server_on_leave(page, large_cluster)
    check_rebuild_progress(page, large_cluster)
    check_misses_of_a_snapshot(page, large_cluster)
    check_markup_stays_text(page, large_cluster)
    check_narrow_window(page, large_cluster)
    check_silent_leader_is_left(page, large_cluster)
    check_loss_of_the_leader(page, large_cluster)
