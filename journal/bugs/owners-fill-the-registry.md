# Owners could fill the registry for good

**Found by** a test of disks and limits.

**How it showed.** One owner changed 22 chains up to 100 times each, with 8 KB a change. After that no chain could be registered
or replace an executor, even with the admins' approval.

**Cause.** One budget of 16 MiB served all, and an owner was bounded by count alone.

**Fix.** Under version 3 a chain whose changes have 128 KiB needs the admins, as after 100 changes. A further 4 MiB take only
changes that the admins approve. That room lies past the old limit, so a registry that is full already works again.

**Rejected.** Checking `holds_for`: upgrades and addresses can carry as many bytes.

**Cost.** A registry can have 20 MiB. 128 chains that the admins have registered can still use up the owners' part.

**Tests.** `TestAnOwnerAloneHasOnlyItsChainsShareOfTheRegistry`, `TestTheAdminsCanChangeARegistryThatOwnersHaveFilled`.
