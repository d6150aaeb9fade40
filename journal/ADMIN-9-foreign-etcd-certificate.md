# ADMIN-9: a foreign etcd.crt ended failover

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** Servers lost etcd at health `ok`. libcurl read the certificate's file for each connection, unchecked. So did the manager's probes.
- **Fix:** Every HTTPS client keeps its credentials in memory, and checks a renewal with the code of the data links (`CertificateFiles`).
- **Test:** `deployment/foreign_etcd_certificate.py`, in `test_deployed_procedures.py`.
- **Cost:** A new key or authority for etcd needs the restart that the documents already ask for.
