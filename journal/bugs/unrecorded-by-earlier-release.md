# A class that changes in the deploy that upgrades: no design can tell

`DefaultChangedInUpgradeGoesUnnoticed` stays. Release 0.8.0 recorded nothing inside a class that Jackson writes itself. Take two fleets on it:

| | Its class leaves out | Ada's wand has | It is stored as |
|---|---|---|---|
| A | `charges = 3` | 3 | `{}` |
| B | `charges = 5` | 5 | `{}` |

The program runs both on 0.8.0, and shows that their values and their entries are equal byte for byte. Both fleets stop, and start B's class on this release.
All that this build can see is the same in both, so it does the same in both. A needs 3 or a refusal, and B needs 5.
Refusing both would stop every fleet that upgrades with no change to its classes, until its operator vouched for just that. There may be no old member left to ask, and 0.8.0 has no such message.

The same argument holds for a pattern (2 January under `dd/MM` and 1 February under `MM/dd` are one text), a time zone, an ordinal and a serializer.
So the first build on 0.9.0 is taken to have the classes of those before it, and the upgrade must not change them. From then on the entry has their [forms](../values/forms.md).
