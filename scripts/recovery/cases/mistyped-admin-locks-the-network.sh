# The admin hands over to an account with one wrong digit. Right: the change is refused, since nobody has shown that key, or can be undone.
# CONTROL=1 types it right.
"$H" keys new ben > /dev/null 2>&1 || die "keys new"
make_net 4 4; boot; next=$("$H" keys show ben)
[ -n "$CONTROL" ] || next=$(tr 0-9a-f 1-9a-f0 <<< "${next:0:1}")${next:1}
say "member admins: $("$H" member admins 1 "$next" --key ana --key ben 2>&1 | brief)"
changes() { "$H" member set gateway:0 --quota 100000000 --key "$1" > said 2>&1; }
changes ben || changes ana || wrong "neither key can change anything: $(brief < said)"
[ -z "$CONTROL" ] || audit_shows "changes need 1 of the admins"
verdict "the network still has an admin" "one wrong digit leaves the network without admins for good"
