# Keeping a table's layout fixed

**Problem.** Tables are stored by position. An author who swapped two `uint64` fields in version 2 read each as the
other, with no error. The options were reasoned, not measured.

| option | catches | misses, or costs |
|---|---|---|
| compare the tables that one program declares | two types under one name | a type edited in place, which is the likely case, since versions share their variables |
| record layouts in the executor's folder | edits in place, and dropped versions | a new executor |
| a hash of the layout in each value | any executor | counters and 0.1.0's values; it fails a call, not the start; 4 bytes a value |
| record layouts in the state | all but 0.1.0's tables | every write would touch a shared key, which legs then hold |
| store field names with the values | reordering just works | far larger entries, and keys need one order anyway |

We use the first three together. What remains is a counter's key or a 0.1.0 value, read by an edited program on
executors that have no record.

- **Names count,** since two fields of one type differ in nothing else. So a rename needs the tag `stored`.
- **The record lies beside `data`,** since an empty data folder is filled from a snapshot with the old values in it.
- **Tables are collected for the whole process.** They are variables of packages, and no `Application` knows its own.
  Those of the bundled applications are left out, since a program may import them only for their argument types.
- **A chain that upgraded under 0.1.0** may already have two layouts for a name, and must replay. Its executors' first
  record takes the program as it is, with a warning. Excusing every 0.1.0 chain was the first plan, but that would have
  let through a first swap made together with the move to this release.

On real processes, with chains that 0.1.0 had made: a swapped version 2 and a rename in place were refused at the start,
the tagged rename read old and new values, and a chain that had upgraded with two layouts replayed from its genesis.
