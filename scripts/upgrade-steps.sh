# The mode "steps" of scripts/upgrade, which loads this file. The order of the steps comes from the changelog, and what each does from here.
# After each step that does something, every node is killed and starts with the program and the settings that it has by then.

case $release in
9e40df52) version=0.5.0 ;;
b351aa6b) version=0.6.0 ;;
*) echo "The mode steps knows only the upgrades from 9e40df52 and b351aa6b." && exit 2 ;;
esac
mapfile -t steps < <(sed -n "/^### Upgrading from $version\$/,/^##/p" CHANGELOG.md | grep -E '^[0-9]+\. ')
((${#steps[@]} > 0))

# action_of STEP prints a function's name, or nothing for a step that concerns no node. It fails for one that may, and is not known here.
action_of() {
	case $1 in
	*'[Back up]'*) echo back_up ;;
	*'Install the new `harborline` on the admins'* | *'the command line of whoever'*) echo install_command_line ;;
	*'harborline chain update'* | *'Mend programs'*) echo update_module ;;
	*'[Upgrade the nodes]'*) echo upgrade_in_any_order ;;
	*'[restart the nodes with the new program]'*) echo upgrade_together ;;
	*'harborline chain inherit'*) echo inherit ;;
	*[Ss]'et `zone`'*) echo set_zones ;;
	*'`harborline prune`'*) echo prune ;;
	*) ! grep -qiE '\bnodes?\b|`harborline[ `]' <<<"$1" ;;
	esac
}
for step in "${steps[@]}"; do
	action_of "$step" >/dev/null || { echo "Give this step an action in scripts/upgrade-steps.sh: $step" && exit 1; }
done

declare -A upgraded
command_line=$old
release_of() { [[ -v upgraded[$1] ]] && echo "$new" || echo "$old"; }

give_archives() {
	for node in "${nodes[@]}"; do
		[[ $node == sequencer* || $node == storage* ]] || continue
		mkdir -p "$work/archives/$node"
		printf '\n[archive]\nfolder = "%s"\nkeep = "0"\nsegment = "1MiB"\n' "$work/archives/$node" >>"$net/nodes/$node/node.toml"
	done
}

restart_all() {
	end KILL "${nodes[@]}"
	end TERM tickets
	for node in "${nodes[@]}"; do start "$(release_of "$node")" "$node"; done
	run_tickets "$(release_of tickets)"
	buy_ticket "$command_line"
}

back_up() { "$command_line/harborline" backup "$net" "$work/backup" >/dev/null; }

install_command_line() {
	command_line=$new
	"$new/harborline" audit
}

# The owner builds beside the running executors, which keep their program until they are upgraded.
update_module() {
	cp -a "$work/tickets" "$work/updated"
	"$new/harborline" chain update "$work/updated"
	go build -C "$work/updated" -o /dev/null .
}

upgrade_tickets() {
	end TERM tickets
	rm -r "$work/tickets" && mv "$work/updated" "$work/tickets"
	upgraded[tickets]=1
	run_tickets "$new"
}

upgrade_in_any_order() {
	local i
	echo "The nodes are upgraded in this order: ${nodes[*]}"
	spawn old-load "$old/upgrade-user" load "$net" "$work/notes"
	for i in "${!nodes[@]}"; do
		end KILL "${nodes[i]}"
		start "$new" "${nodes[i]}"
		upgraded[${nodes[i]}]=1
		sleep 0.3
		((i != ${#nodes[@]} / 2)) || restart_all
	done
	end TERM old-load
	upgrade_tickets
}

upgrade_together() {
	end KILL "${nodes[@]}"
	start "$new" "${nodes[@]}"
	for node in "${nodes[@]}"; do upgraded[$node]=1; done
	upgrade_tickets
}

inherit() { "$command_line/harborline" chain inherit tickets; }

set_zones() {
	excused+="|The loss of zone a would stop" # this network has one gateway, so no layout would do
	sed -i '1i zone = "a"' "$net"/nodes/*/node.toml "$net"/chains/tickets/*/node.toml
}

has_a_pack() {
	curl -s --noproxy '*' "http://$(sed -n "s/^admin = .\(.*\).$/\1/p" "$net/nodes/storage-0/node.toml")/metrics" | grep '^harborline_packs_slot [1-9]'
}

prune() {
	await packs_slot has_a_pack || await packs_slot has_a_pack
	end TERM storage-0
	"$command_line/harborline" prune "$net/nodes/storage-0" --delete
	start "$(release_of storage-0)" storage-0
}

follow_steps() {
	local step action
	end TERM old-load # it goes on only while nodes are upgraded, since all that it sends is checked twice
	for step in "${steps[@]}"; do
		action=$(action_of "$step")
		echo "Step ${step%%.*}: ${action:-it concerns no node}."
		[[ -n $action ]] || continue
		$action
		restart_all
	done
	((${#upgraded[@]} == ${#nodes[@]} + 1))
	end TERM tickets
}
