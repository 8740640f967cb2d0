/**
 * An in-process key-value cache whose owners hold leases on their keys. Start at {@link
 * dev.leasehold.Leasehold}. A module must open the packages of the classes that it stores as JSON.
 */
// The modules that it exports to are built after it, and Conscrypt declares none.
@SuppressWarnings({"module", "requires-automatic"})
module dev.leasehold {
  requires transitive com.fasterxml.jackson.databind;
  requires com.fasterxml.jackson.datatype.jdk8;
  requires com.fasterxml.jackson.datatype.jsr310;
  requires jdk.unsupported;
  requires static org.conscrypt;
  requires transitive org.jspecify;
  requires org.objectweb.asm;
  requires org.objectweb.asm.tree;
  requires org.objectweb.asm.tree.analysis;
  requires org.slf4j;

  exports dev.leasehold;
  exports dev.leasehold.store;

  // The servers, the test kit and the lab run on the class path, and so need no export.
  exports dev.leasehold.internal.access to
      dev.leasehold.http;
  exports dev.leasehold.internal.actor to
      dev.leasehold.http;
  exports dev.leasehold.internal.codec to
      dev.leasehold.http,
      dev.leasehold.protobuf;
  exports dev.leasehold.internal.codec.json to
      dev.leasehold.http;
  exports dev.leasehold.internal.value to
      dev.leasehold.http;
  exports dev.leasehold.internal.index to
      dev.leasehold.postgres;
  exports dev.leasehold.internal.version to
      dev.leasehold.http;
  exports dev.leasehold.internal.log to
      dev.leasehold.http,
      dev.leasehold.postgres;
  exports dev.leasehold.internal.protocol to
      dev.leasehold.postgres;
  exports dev.leasehold.internal.row to
      dev.leasehold.postgres;
  exports dev.leasehold.internal.wire to
      dev.leasehold.http,
      dev.leasehold.postgres;
}
