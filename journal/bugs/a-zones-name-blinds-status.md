# One executor's zone made `status` fail at every gateway

**Symptom.** An executor named its zone as the byte 0xff. Every gateway then answered `Status` with 500, also after the liar had stopped, and `status` said that no gateway answers.

**How it was found.** A test with lying members, on real processes.

**Cause.** A gateway kept the zone of a `Fitness` unchecked, and put it into a protobuf string, which must be UTF-8.

**Fix.** The decoder holds a zone to the rule for the setting, in `Fitness` and in `PackOffers`. Such a message is malformed, so its sender shows as not answering.
A peer's other text is in signed formats, which must go on decoding as they did: reasons, methods and events. The API already makes those valid where it shows them, and the command line escapes a sequencer's refusal. The zone in a link's greeting is only compared.

**Test.** `TestAPeerCanNameOnlyAZoneThatASettingCould`.
