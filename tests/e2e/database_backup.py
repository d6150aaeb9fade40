"""Backs up a guest's SQLite database while it runs, and checks the restored copies in a guest."""

import struct

from console_guest import ConsoleGuest, build_console_initramfs, list_vhost_user_options
from local_cluster import run_program, wait_until
from virtual_machine import MIB

# The first partition is for a raw load, and the second has the database on ext4.
PARTITIONS = [(1 * MIB, 32 * MIB), (32 * MIB, 512 * MIB)]
SCHEMA = (
    "PRAGMA journal_mode=WAL;"
    "CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance);"
    "CREATE TABLE transfers(id INTEGER PRIMARY KEY, payer, payee, amount, receipt);"
    "CREATE INDEX transfers_by_payer ON transfers(payer);"
    "INSERT INTO accounts SELECT value, 0 FROM generate_series(0, 99);"
)
LAST_TRANSFER = "FROM transfers WHERE id = last_insert_rowid()"
# The query after the commit prints the number of a transaction that is durable.
TRANSACTION = (
    "PRAGMA synchronous=FULL; BEGIN;"
    "INSERT INTO transfers VALUES(NULL, abs(random()) % 100, abs(random()) % 100,"
    " abs(random()) % 1000, randomblob(2000));"
    f"UPDATE accounts SET balance = balance - (SELECT amount {LAST_TRANSFER})"
    f" WHERE id = (SELECT payer {LAST_TRANSFER});"
    f"UPDATE accounts SET balance = balance + (SELECT amount {LAST_TRANSFER})"
    f" WHERE id = (SELECT payee {LAST_TRANSFER});"
    "COMMIT; SELECT last_insert_rowid();"
)
VERIFICATION = (
    "PRAGMA integrity_check;"
    "SELECT count(*) FROM accounts AS a WHERE balance !="
    " (SELECT total(amount) FROM transfers WHERE payee = a.id)"
    " - (SELECT total(amount) FROM transfers WHERE payer = a.id);"
    "SELECT count(*) FROM transfers; SELECT max(id) FROM transfers;"
)


def build_disk_image(path):
    entries = b"".join(
        struct.pack("<4xB3xII", 0x83, start // 512, (end - start) // 512)
        for start, end in PARTITIONS
    )
    start, end = PARTITIONS[1]
    with path.open("wb") as file:
        file.write((bytes(446) + entries).ljust(510, b"\0") + b"\x55\xaa")
        file.truncate(end)
    run_program("/sbin/mke2fs", "-t", "ext4", "-E", f"offset={start}", path, (end - start) // 1024)
    return path


class DatabaseBackup:
    """The guest runs on host-0 with the disk "db". Backups and restores run on host-1."""

    def __init__(self, cluster, directory, **policy):
        self.cluster = cluster
        self.directory = directory
        self.initramfs = build_console_initramfs(directory, sqlite3="/usr/bin/sqlite3")
        # By snapshot: the last commit before its command, and the last one that may be in it.
        self.commit_bounds = {}
        image = build_disk_image(directory / "db.raw")
        cluster.run("disk", "import", "db", image, host="host-0", format="raw", **policy)

    def start_guest(self, name, disks, host, **guest_options):
        options = []
        for disk in disks:
            socket_path = self.cluster.attach_disk(disk, host, protocol="vhost-user")
            options += list_vhost_user_options(socket_path, disk)
        return ConsoleGuest(self.directory / name, self.initramfs, *options, **guest_options)

    def start_transactions(self, guest):
        guest.run_command(f"mkdir /mnt; mount /dev/vda2 /mnt; sqlite3 /mnt/db '{SCHEMA}'")
        guest.run_command(f"echo 0 >/commits; (yes '{TRANSACTION}' | sqlite3 /mnt/db >>/commits &)")

    def get_last_commit(self, guest):
        return int(guest.run_command("tail -n 1 /commits"))

    def take_snapshot(self, guest, name):
        """Lets the guest commit 100 more transactions first."""
        minimum = self.get_last_commit(guest) + 100
        wait_until(lambda: self.get_last_commit(guest) >= minimum, "the guest commits")
        before = self.get_last_commit(guest)
        self.cluster.run("snapshot", "create", f"db@{name}")
        self.commit_bounds[name] = (before, self.get_last_commit(guest) + 1)

    def export_snapshot(self, name, base=None):
        """Returns the bytes that it has copied."""
        options = {"backing": self.get_file(base)} if base else {}
        arguments = ["snapshot", "export", f"db@{name}", self.get_file(name)]
        return self.cluster.run_json(*arguments, host="host-1", **options)["copied_bytes"]

    def get_file(self, name):
        return self.directory / f"{name}.qcow2"

    def verify_restores(self):
        """Imports each export. Returns the number of its transactions, by snapshot."""
        for name in self.commit_bounds:
            self.cluster.run("disk", "import", name, self.get_file(name), host="host-1")
        counts = {}
        with self.start_guest("restored", self.commit_bounds, "host-1") as guest:
            for letter, (name, (first, last)) in zip("abcd", self.commit_bounds.items()):
                guest.run_command(f"mkdir /{name}; mount /dev/vd{letter}2 /{name}")
                output = guest.run_command(f"sqlite3 /{name}/db '{VERIFICATION}'")
                integrity, wrong_balance_count, count, last_id = output.split()[-4:]
                assert (integrity, wrong_balance_count, count) == ("ok", "0", last_id), output
                assert first <= int(count) <= last, (name, count)
                counts[name] = int(count)
        return counts
