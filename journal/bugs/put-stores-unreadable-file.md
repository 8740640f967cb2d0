# `put --file` and `import` stored values that no build could read

A script wrote one player's file again in 53 ways in which people and tools save JSON, and an import's file in 54. With `put`, 13 of them were accepted and left the key unreadable: a trailing comma, a comment,
an empty file, `"Rare"` for `"RARE"`, a time with a space. With `import`, 7 were. Only unknown fields were checked, and bytes that are not JSON have none.

`ValueCheck` now refuses what the table's entry shows to be unreadable. It errs towards accepting, since an export must always import again: a field with a pattern or a serializer takes any text.
A `null` for a primitive still passes, because the entry does not tell an `int` from an `Integer` with a default. A key in another Unicode form is another key, as it is in the library.

A line's `expires` was refused with a space or an offset such as `+01`, which is how PostgreSQL prints it. Both are read now.
