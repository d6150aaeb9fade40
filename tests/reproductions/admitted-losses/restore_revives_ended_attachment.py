#!/usr/bin/python3
"""After a restore, the VM of an attachment that was ended by force writes to the disk again (C2,
D10, O27).

After the backup, the operator ends an attachment with `disk detach --force`; its QEMU keeps
reconnecting. The agent and the servers restart, and etcd loses its data. The documented restore
brings the old socket back.

--control keeps the servers running, so that they remember the revocation.
"""


from local_pool import LocalPool, QemuClient, connect_nbd, run_script


def main(is_control):
    with LocalPool(hosts=2) as pool:
        backup_path = pool.root / "metadata.json"
        client = QemuClient(pool, pool.create_attached_disk("db", "4M"))
        client.execute_command("write -P 1 0 512")
        pool.run("metadata", "backup", backup_path)
        pool.run("disk", "detach", "db", "--force")
        client.execute_command("write -P 2 0 512", timeout=5)
        pool.control("kill", "manager-0", "etcd-0", "host-0", *([] if is_control else pool.servers))
        pool.control("start", "host-0", *pool.servers)
        pool.erase_etcd()
        pool.run("metadata", "restore", backup_path)
        pool.control("start", "manager-0")
        pool.wait_until_ready()
        print("output of the detached client:", repr(client.receive_output(timeout=35)))
        value = connect_nbd(pool.attach_disk("db", "host-1", "--force")).pread(512, 0)[0]
        return value != 1, f"expected pattern 1 from before the detachment, got pattern {value}"


run_script(main)
