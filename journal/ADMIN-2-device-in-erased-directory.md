# ADMIN-2: a device in the directory that a restore erases

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** A restore unlinked every device file. The cluster file's paths were compared only for equality.
- **Fix:** `config generate` refuses the layout, and steps and messages name only `state_directory/etcd`. Nodes still start with such a file, because an
  upgrade must not stop them. A server still does not notice that its file was unlinked.
- **Test:** `ClusterFile.RefusesADeviceInTheStateDirectoryOfAnEtcdMember`.
- **Cost:** A pool with that layout must move the file before its next `config generate`.
