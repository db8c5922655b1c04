# An older `recover` called a healthy log lost

**Found by** a test of upgrades, on real processes, with a made-up next release.

**How it showed.** After the switch of the rules, `recover` of the release before said that no slot had been found, and advised a restore. `loss show` of 0.5.0 heard no node of 0.6.0.

**Cause.** A survey passes over any proof that fails, since a node may lie. It did the same with `ErrNewerRules`, which comes only after a proof has held. The other tools take the registry from a client or a folder, and both of those outlive a switch on purpose.

**Fix.** `Network.ForTool` gives the registry as a program must know it that judges the log or the nodes' data. `recover`, `loss`, `audit`, `prune` and the search before a forfeit use it, and the commands end as `outdated`. A survey also ends once any sequencer's last block proves newer rules, though no registry shows them yet. An unproven claim ends nothing.

Programs of 0.6.0 and earlier keep the fault, so upgrade the admins' machines first.

**Tests.** `TestASurveyOfALogUnderNewerRulesSaysJustThat` and `TestALiarCannotEndASurveyWithNewerRules` in `tools/recovery`.
