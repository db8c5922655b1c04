package wire

// LateYes reports whether a yes that enters the log in a slot, with these rules, leaves its bundle's deciding leg no turn:
// a report from that slot might land after the deadline. The timeout is then blamed on the first such chain in the header's
// order, unless a verdict is missing altogether. Before version 3 the deciding chain was blamed.
func LateYes(rules Rules, p Params, place Place, slot Slot) bool {
	return rules.Since3() && slot+p.ReportAge > place.Slot+p.Deadline
}
