# Floods with a wrong key, or over a quota, were not slowed

**Found by** a review of the known issues.

**How it showed.** Such calls could be repeated as fast as a gateway refused them. The same kind of flood had made payments time out.

**Cause.** Only the refusal for a lack of room delayed its connection.

**Fix.** Every call that is refused at its admission does, [but for a quota over HTTP/2](quota-delays-admitted-calls.md).

**Cost.** A caller's other calls on that connection wait too, for 5 ms a refusal. A trusted proxy is still spared.

**Tests.** `TestEveryKindOfRefusalSlowsItsConnection`.
