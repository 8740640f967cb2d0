/** Stores Protocol Buffers messages. Start at {@link dev.leasehold.protobuf.ProtobufCodec}. */
package dev.leasehold.protobuf;
