<!-- A VM that boots from the flowdisk disk "payments". The same XML is valid on every host. -->
<domain type="kvm">
  <name>payments</name>
  <memory unit="MiB">512</memory>
  <vcpu>2</vcpu>
  <!-- The host agent reads and writes the guest's memory. -->
  <memoryBacking>
    <source type="memfd"/>
    <access mode="shared"/>
  </memoryBacking>
  <os>
    <type arch="x86_64" machine="q35">hvm</type>
  </os>
  <features>
    <acpi/>
  </features>
  <devices>
    <disk type="vhostuser" device="disk">
      <driver name="qemu" type="raw" queue_size="256"/>
      <!-- The hook attaches the disk that this path names, and links the path to its socket. -->
      <source type="unix" path="/run/flowdisk-libvirt/payments.sock">
        <reconnect enabled="yes" timeout="1"/>
      </source>
      <target dev="vda" bus="virtio"/>
    </disk>
    <serial type="pty"/>
  </devices>
</domain>
