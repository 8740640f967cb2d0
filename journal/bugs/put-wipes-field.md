# A PUT wiped a field that it left out

**Found by** model-run tests of suspected losses and of the HTTP clients. `HttpPutWipesField` lost 7 gems in a row, behind a serializer, in a list, and in a record with two fields of one class. `ProtobufPutWipesNewField` lost a message's field. `WriteOnlyTokenReadsFields` learned from a 409 whether a field was set.

**Cause.** The check knew only objects that a layout describes, and counted a field as known if the body named it in any object of that class. Other codecs were not checked at all. The refusal depended on the key, whatever the token could read.

**Fix.** `DroppedFields` compares the value and the body object by object. Rows, serializers' objects and messages are objects too. A format that shows no fields, and a token that may not read, need `drop-fields=true`.

| Option for finding an object's counterpart | Verdict |
|---|---|
| The same place only | Misses an item that an old client moves from the bag to the hand |
| Any object of the class that is like it | `gold {5}` passes for `gems {5}`, and gold's bonus is wiped |
| Count the set fields of each class | A body can wipe one item and enchant another |
| **The same place, or a like element of the same list. Failing both, all new objects of the class** | Chosen. It refuses some sound bodies of clients that leave out nulls, and none that name every field |

A later test of the connectors found that a field counted as unset if it had the default of an object whose other fields are zero. In `PutResetsFieldWithDerivedDefault` a claimed gift came back. Only a default that is proven constant counts now. Any other is taken from the decoded body. An object that lacks its type id is refused if that would change its class.

A test of this fix found three more cases. `SoldTwinWipesKeptItem`: an old client sold one of two swords that it could not tell apart, and the other lost its gems. `RemovedItemIsCalledDroppedField`: an item that had only moved up in its list was taken for the removed one. Both came with the fix. A removed object is now compared with each that differs from it only by lacking fields, and not with whatever stands at its index. In `MovedItemLosesItsField` an object that no layout describes had moved. It is now compared with each new one that has only some of its names.

The same test found two costs of the search. It kept each object's path as a text, so a long name above 10,000 objects filled the heap (`LongNameInPutFillsHeap`). Places now share their steps. And it filed objects by a map's own hash, which is the same for many tiles of a grid, so a large `PUT` timed out (`LargePutWithoutNullsNeverLands`). A token without `read` still needs `drop-fields=true` for a class that does not list its fields (`WriteOnlyTokenCannotPutWholeValue`), since any other answer would depend on the key.

**Tests.** `DroppedFieldsTest`, all of whose cases failed before, but for two that guard against needless refusals, and the programs. `ValuesTest` expected that a field may be left out of one item of a list if another has it, and now expects the refusal.

**Cost.** A body that names every field costs as before. Any other takes two more passes over the value. In Protocol Buffers, setting a field to its default needs `drop-fields=true`, since the bytes are those of a client that lacks the field.
