"""The documented procedures, with every node on its own copy of its files."""

import pytest
from script_runner import check_script


@pytest.mark.parametrize(
    "script",
    [
        "deployment/agent_ready_before_sockets.py",
        "deployment/finalize_with_added_host_down.py",
        "deployment/foreign_etcd_certificate.py",
        "deployment/replaced_key_keeps_etcd_access.py",
        "deployment/revoked_etcd_member_keeps_replicating.py",
        "deployment/late_etcd_member_accepts_revoked_key.py",
        "deployment/new_authority_stops_etcd.py",
        "deployment/restored_authority_keeps_revoked_key.py",
        "deployment/restored_authority_keeps_revoked_key.py --reissue",
        "deployment/restored_authority_keeps_revoked_key.py --admin",
        "deployment/restored_authority_keeps_revoked_key.py --own",
        "deployment/restored_authority_restores_etcd_access.py",
        "deployment/reissued_etcd_member_rejoins_last.py",
        "deployment/reissued_node_restarts_last.py",
        "deployment/returning_server_steps.py",
        "deployment/returning_server_steps.py --removed",
        "deployment/etcd_ready_before_listening.py --late",
        "deployment/socket_group_access_edit.py",
        "deployment/change_server_addresses_as_printed.py",
        "deployment/grow_etcd_after_failed_start.py",
        "deployment/rejoin_etcd_member_after_growth.py",
        "deployment/rejoin_etcd_member_beside_down_member.py",
        "deployment/remove_unstarted_etcd_member.py",
        "deployment/replace_etcd_member_as_printed.py",
        "deployment/restore_after_etcd_growth_splits_metadata.py",
        "deployment/wait_ignores_etcd_and_managers.py",
    ],
)
def test_procedure_works(script):
    check_script(script)
