// SPDX-License-Identifier: MIT
pragma solidity ^0.8.27;

import {TimelockController} from "@openzeppelin/contracts/governance/TimelockController.sol";
import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {Hashes} from "@openzeppelin/contracts/utils/cryptography/Hashes.sol";
import {Port} from "../contracts/Port.sol";

interface Vm {
    function addr(uint256 key) external returns (address);
    function sign(uint256 key, bytes32 digest) external returns (uint8 v, bytes32 r, bytes32 s);
    function warp(uint256 time) external;
    function getBlockTimestamp() external view returns (uint256);
    function expectPartialRevert(bytes4 selector) external;
    function expectRevert() external;
}

Vm constant vm = Vm(address(uint160(uint256(keccak256("hevm cheat code")))));
uint64 constant CAP = 1_000_000;
uint128 constant UNIT = 1000;

contract Token is ERC20("T", "T") {
    uint256 public fee;

    function mint(address to, uint256 raw) external {
        _mint(to, raw);
    }

    function setFee(uint256 raw) external {
        fee = raw;
    }

    function _update(address from, address to, uint256 raw) internal override {
        super._update(from, to, raw - fee);
    }
}

/// Is the guardian and the governor of a port, and has all its wardens' keys.
contract Rig {
    Token public token = new Token();
    Port public port;
    mapping(address => uint256) keyOf;

    constructor() {
        address[] memory wardens = new address[](7);
        for (uint256 i; i < 7; i++) {
            keyOf[wardens[i] = vm.addr(i + 1)] = i + 1;
            for (uint256 j = i; j > 0 && wardens[j] < wardens[j - 1]; j--) (wardens[j], wardens[j - 1]) = (wardens[j - 1], wardens[j]);
        }
        Port.Listing[] memory listings = new Port.Listing[](1);
        listings[0] = Port.Listing(address(token), "t", UNIT, CAP);
        port = new Port(Port.Terms("network", wardens, 5, address(this), address(this), 1 hours, 7 days, 14 days), listings);
        token.mint(address(this), 1e30);
        token.approve(address(port), type(uint256).max);
    }

    function pass(uint256 time) internal {
        vm.warp(vm.getBlockTimestamp() + time);
    }

    function next(bytes32 withdrawals, bytes32 exits) internal view returns (Port.Statement memory) {
        return Port.Statement(port.nextNumber(), port.entryCount(), port.hashAfter(port.entryCount()), withdrawals, exits);
    }

    function signed(Port.Statement memory s) internal returns (bytes[] memory signatures) {
        signatures = new bytes[](5);
        for (uint256 i; i < 5; i++) {
            (uint8 v, bytes32 r, bytes32 low) = vm.sign(keyOf[port.getWardens()[i + 1]], port.digest(s));
            signatures[i] = abi.encodePacked(r, low, v);
        }
    }

    function enact(Port.Statement memory s) internal {
        port.propose(s, signed(s));
        pass(1 hours);
        port.accept();
    }
}

/// Does whatever the wardens' keys allow, with a few leaves that return in tree after tree.
contract Thief is Rig {
    uint256 public constant LEAVES = 6;
    uint256[2] inTree;
    bool public passedCap;
    uint256[] times;
    uint256[] amounts;

    constructor() {
        token.mint(address(port), 1e20);
    }

    function leaf(uint256 i) public view returns (Port.Leaf memory) {
        return Port.Leaf(bytes32(i), 1, address(token), address(uint160(100 + i)), uint64((i + 1) * (CAP / 3)), uint64(i));
    }

    function state(uint8 a, uint8 b) external {
        if (port.closed()) return;
        inTree = [a % LEAVES, b % LEAVES];
        bytes32 root = Hashes.commutativeKeccak256(port.hashOf(false, leaf(inTree[0])), port.hashOf(false, leaf(inTree[1])));
        enact(next(root, root));
    }

    function wait(uint16 time, uint8 rarely) external {
        pass(rarely == 7 ? 14 days : time);
        try port.close() {} catch {}
    }

    function claim(uint8 which, uint8 other, bool asExit) external {
        bytes32[] memory proof = new bytes32[](1);
        proof[0] = port.hashOf(false, leaf(inTree[other % 2]));
        uint256 before = token.balanceOf(address(port));
        if (asExit) try port.exit(leaf(which % LEAVES), proof) {} catch {}
        else try port.claim(leaf(which % LEAVES), proof) {} catch {}
        if (port.closed()) return;
        times.push(vm.getBlockTimestamp());
        amounts.push((before - token.balanceOf(address(port))) / UNIT);
        uint256 sum;
        for (uint256 i = times.length; i > 0; i--) {
            sum += amounts[i - 1];
            passedCap = passedCap || sum > CAP + (CAP * (vm.getBlockTimestamp() - times[i - 1])) / 1 days;
        }
    }
}

contract Invariants {
    Thief thief;

    function setUp() external {
        thief = new Thief();
    }

    function targetContracts() external view returns (address[] memory targets) {
        targets = new address[](1);
        targets[0] = address(thief);
    }

    function invariant_noLeafIsPaidTwice() external view {
        uint256 tips;
        for (uint256 i; i < thief.LEAVES(); i++) {
            require(thief.token().balanceOf(thief.leaf(i).to) <= thief.leaf(i).amount * UNIT);
            tips += thief.leaf(i).tip * UNIT;
        }
        require(thief.token().balanceOf(address(thief)) <= 1e30 + tips);
    }

    function invariant_theCapHoldsOverAnyTime() external view {
        require(!thief.passedCap());
    }
}

contract Refusals is Rig {
    function test_wrongDeposits() external {
        vm.expectPartialRevert(Port.NotWholeUnits.selector);
        port.deposit(token, "a", UNIT + 1);
        vm.expectPartialRevert(Port.NoAccount.selector);
        port.deposit(token, 0, UNIT);
        vm.expectPartialRevert(Port.OverCap.selector);
        port.deposit(token, "a", (CAP + 1) * UNIT);
        token.setFee(1);
        vm.expectPartialRevert(Port.ArrivedShort.selector);
        port.deposit(token, "a", UNIT);
    }

    function test_wrongStatements() external {
        Port.Statement memory s = next(0, 0);
        bytes[] memory signatures = signed(s);
        signatures[4] = signatures[3];
        vm.expectPartialRevert(Port.TooFewWardens.selector);
        port.propose(s, signatures);

        signatures = signed(s);
        s.exits = "other";
        vm.expectPartialRevert(Port.TooFewWardens.selector);
        port.propose(s, signatures);

        s.hash = "a deposit that never was";
        signatures = signed(s);
        vm.expectPartialRevert(Port.WrongEntries.selector);
        port.propose(s, signatures);
        (s.entries, s.hash) = (99, 0);
        signatures = signed(s);
        vm.expectPartialRevert(Port.WrongEntries.selector);
        port.propose(s, signatures);
    }

    function test_aVetoUsesTheNumberUp() external {
        Port.Statement memory s = next(0, 0);
        bytes[] memory signatures = signed(s);
        port.propose(s, signatures);
        vm.expectPartialRevert(Port.TooEarly.selector);
        port.accept();
        port.veto(s.number);
        vm.expectPartialRevert(Port.NotNext.selector);
        port.propose(s, signatures);
    }

    function test_onlyUncountedDepositsAreRefundedAndOnce() external {
        Port.Entry memory entry;
        (entry.token, entry.who, entry.account, entry.amount, entry.blockNumber) = (address(token), address(this), "a", 1, uint64(block.number));
        Port.Entry memory counted = abi.decode(abi.encode(entry), (Port.Entry));
        counted.time = uint64(vm.getBlockTimestamp());
        port.deposit(token, "a", UNIT);
        uint64 first = port.entryCount();
        enact(next(0, 0));
        entry.time = uint64(vm.getBlockTimestamp());
        port.deposit(token, "a", UNIT);
        vm.expectPartialRevert(Port.IsOpen.selector);
        port.refund(first + 2, entry);
        pass(14 days - 1);
        vm.expectPartialRevert(Port.TooEarly.selector);
        port.close();
        pass(1);
        port.close();
        vm.expectPartialRevert(Port.WrongEntries.selector);
        port.refund(first, counted);
        port.refund(first + 2, entry);
        vm.expectPartialRevert(Port.AlreadyPaid.selector);
        port.refund(first + 2, entry);
    }

    function test_theGovernorUndoesATheftAfterItsNotice() external {
        Port.Statement memory honest = next(0, 0);
        Port.Leaf memory loot = Port.Leaf(0, 0, address(token), address(1), 1, 0);
        enact(next(port.hashOf(false, loot), 0));
        vm.expectRevert();
        port.restate(honest);
        TimelockController timelock = TimelockController(payable(port.owner()));
        bytes memory call = abi.encodeCall(port.restate, (honest));
        timelock.schedule(address(port), 0, call, 0, 0, 7 days);
        pass(7 days - 1);
        vm.expectRevert();
        timelock.execute(address(port), 0, call, 0, 0);
        pass(1);
        timelock.execute(address(port), 0, call, 0, 0);
        vm.expectPartialRevert(Port.WrongProof.selector);
        port.claim(loot, new bytes32[](0));
    }
}
