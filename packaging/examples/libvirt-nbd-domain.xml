<!-- A VM that boots from a flowdisk disk over NBD, without the hook. Replace the name, and
     replace SOCKET with the path that `flowdisk disk attach` prints. Each attachment has a new path. -->
<domain type="kvm" xmlns:qemu="http://libvirt.org/schemas/domain/qemu/1.0">
  <name>payments</name>
  <memory unit="MiB">512</memory>
  <os>
    <type arch="x86_64" machine="q35">hvm</type>
  </os>
  <features>
    <acpi/>
  </features>
  <devices>
    <serial type="pty"/>
  </devices>
  <!-- The disk element of libvirt 9.0 cannot set reconnect-delay, without which a restart of the
       host agent fails the requests in flight. -->
  <qemu:commandline>
    <qemu:arg value="-blockdev"/>
    <qemu:arg value="nbd,node-name=nbd0,server.type=unix,server.path=SOCKET,reconnect-delay=600,discard=unmap"/>
    <qemu:arg value="-blockdev"/>
    <qemu:arg value="raw,node-name=disk0,file=nbd0,discard=unmap"/>
    <qemu:arg value="-device"/>
    <qemu:arg value="virtio-blk-pci,drive=disk0,bus=pcie.0,addr=0x10,bootindex=1,werror=stop,rerror=stop"/>
  </qemu:commandline>
</domain>
