// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC20Metadata} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Metadata.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Create2} from "@openzeppelin/contracts/utils/Create2.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {CountedToken} from "./CountedToken.sol";
import {HARBORLINE} from "./Harborline.sol";

Bridge constant BRIDGE = Bridge(address(0x4843));

/// Moves unchanged ERC-20 tokens between EVM chains. Every chain has it at the same address, and it has no owner.
///
/// A token that goes abroad is locked here, and minted there as a Wrapped token. One that comes home is burnt there, and released
/// here. Each other chain has vaults of its own, so a chain that lies can take only what was sent to it.
///
/// No two senders write the same slot, unless they share one of a chain's 256 vaults.
contract Bridge is ReentrancyGuardTransient {
    using SafeERC20 for IERC20;

    enum Kind { Introduction, Abroad, Home }

    /// A message. Its token is the original, on whichever chain that is. If it names an open amount, its value is that one's unit.
    struct Transfer { Kind kind; address token; address to; uint256 value; string open; }

    struct Origin { uint32 chain; address token; }

    /// The original of each Wrapped token on this chain.
    mapping(address wrapped => Origin) public origins;
    /// The Wrapped token that stands for another chain's, once that has been introduced.
    mapping(uint32 chain => mapping(address token => address)) public wrappers;
    /// What has arrived as open amounts, and has not been claimed. The token is the one on this chain.
    mapping(bytes32 debt => uint256) private debts;
    /// A balance at the time of mark, plus one.
    mapping(address holder => mapping(address token => uint256)) private marks;

    event Introduced(uint32 indexed chain, address indexed token, address wrapped);
    event Sent(uint32 indexed chain, address indexed token, address indexed from, address to, uint256 value);
    event Received(uint32 indexed chain, address indexed token, address indexed to, uint256 value);

    /// Tells another chain of a token. That comes once, before the first transfer, and anyone may do it.
    function introduce(uint32 chain, address token) external nonReentrant {
        (bool ok, bytes memory decimals) = token.staticcall(abi.encodeCall(IERC20Metadata.decimals, ()));
        require(token.code.length > 0 && (ok || gasleft() > SPARE_GAS), "bridge: no token, or too little gas");
        bytes memory message = abi.encode(
            Kind.Introduction, token, text(token, IERC20Metadata.name.selector), text(token, IERC20Metadata.symbol.selector),
            ok && decimals.length >= 32 ? abi.decode(decimals, (uint8)) : 18
        );
        HARBORLINE.sendMessage(chain, address(this), message);
    }

    /// Takes an introduction, and makes the Wrapped token unless it exists.
    function welcome(uint32 chain) external nonReentrant {
        (Kind kind, address token, string memory name, string memory symbol, uint8 decimals) =
            abi.decode(nextMessage(chain), (Kind, address, string, string, uint8));
        require(kind == Kind.Introduction, "bridge: the message is a transfer");
        if (wrappers[chain][token] != address(0)) return;
        Wrapped wrapped = new Wrapped{salt: keccak256(abi.encode(chain, token))}();
        wrapped.describe(name, symbol, decimals);
        wrappers[chain][token] = address(wrapped);
        origins[address(wrapped)] = Origin(chain, token);
        emit Introduced(chain, token, address(wrapped));
    }

    /// Sends the caller's tokens to an account on another chain. Unless they are going home, the caller must have approved that.
    function send(uint32 chain, address token, address to, uint256 value) external nonReentrant {
        sendTransfer(chain, take(chain, token, to, value));
    }

    /// Notes the caller's balance, for sendGain.
    function mark(address token) external nonReentrant {
        marks[msg.sender][token] = IERC20(token).balanceOf(msg.sender) + 1;
    }

    /// Is send for all that the caller has gained since mark, as an open amount of whole units. The remainder stays.
    function sendGain(uint32 chain, address token, address to, string calldata open, uint256 unit) external nonReentrant {
        uint256 marked = marks[msg.sender][token];
        require(marked > 0, "bridge: call mark first");
        delete marks[msg.sender][token];
        uint256 units = (IERC20(token).balanceOf(msg.sender) - (marked - 1)) / unit;
        Transfer memory t = take(chain, token, to, units * unit);
        require(t.value % unit == 0, "bridge: a token with a fee needs a unit of 1");
        HARBORLINE.setAmount(open, SafeCast.toUint64(t.value / unit));
        (t.value, t.open) = (unit, open);
        sendTransfer(chain, t);
    }

    /// Takes the next transfer from a chain, and pays it out. Only a deciding leg can do so for an open amount. See claim for vaults.
    function accept(uint32 chain, bytes calldata vaults) external nonReentrant {
        (Transfer memory t, address token) = nextTransfer(chain);
        uint256 value = bytes(t.open).length == 0 ? t.value : t.value * HARBORLINE.amount(t.open);
        require(pay(chain, token, t.to, value, vaults) == 0, "bridge: those vaults hold too little");
    }

    /// Takes the next transfer from a chain, which is of an open amount, and owes it. Follow it with claim in the leg's "then".
    function acceptLater(uint32 chain) external nonReentrant {
        (Transfer memory t, address token) = nextTransfer(chain);
        uint256 slot;
        assembly { slot := debts.slot }
        HARBORLINE.credit(keccak256(abi.encode(debt(chain, token, t.to), slot)), t.open, t.value);
    }

    /// Pays an account what it is owed from a chain, as far as the vaults hold it. Anyone may call it. Each byte of vaults names one
    /// to draw on. Without any, all are tried in turn.
    function claim(uint32 chain, address token, address to, bytes calldata vaults) external nonReentrant {
        bytes32 id = debt(chain, token, to);
        debts[id] = pay(chain, token, to, debts[id], vaults);
    }

    function owed(uint32 chain, address token, address to) external view returns (uint256) {
        return debts[debt(chain, token, to)];
    }

    /// Returns few vaults that hold a value together, or all that hold anything. It is costly, and meant for eth_call.
    function findVaults(uint32 chain, address token, address to, uint256 value) external view returns (bytes memory vaults) {
        if (isFrom(chain, token)) return vaults;
        uint256[256] memory held;
        for (uint256 i; i < 256; i++) {
            uint8 index = nthVault(to, i);
            held[index] = IERC20(token).balanceOf(vault(chain, index));
            if (held[index] >= value) return abi.encodePacked(index);
        }
        while (value > 0) {
            uint256 fullest;
            for (uint256 i; i < 256; i++) if (held[i] > held[fullest]) fullest = i;
            if (held[fullest] == 0) break;
            vaults = abi.encodePacked(vaults, uint8(fullest));
            value -= Math.min(value, held[fullest]);
            held[fullest] = 0;
        }
    }

    /// Returns the address that the Wrapped token for another chain's has, or will have.
    function wrapperAddress(uint32 chain, address token) external view returns (address) {
        return Create2.computeAddress(keccak256(abi.encode(chain, token)), keccak256(type(Wrapped).creationCode));
    }

    function vault(uint32 chain, uint8 index) public view returns (address) {
        return Create2.computeAddress(vaultSalt(chain, index), keccak256(type(Vault).creationCode));
    }

    /// A call that fails and leaves this much was not starved, so the token really lacks that function.
    uint256 private constant SPARE_GAS = 20_000;

    /// Reads a name or a symbol, which some tokens lack and some give as bytes32. It is cut to 64 bytes.
    function text(address token, bytes4 selector) private view returns (string memory value) {
        (bool ok, bytes memory data) = token.staticcall(abi.encodePacked(selector));
        require(ok || gasleft() > SPARE_GAS, "bridge: too little gas");
        if (!ok || data.length < 32) return "";
        if (data.length > 32) data = abi.decode(data, (bytes));
        uint256 length;
        while (length < Math.min(data.length, 64) && data[length] != 0) length++;
        assembly { mstore(data, length) }
        return string(data);
    }

    function isFrom(uint32 chain, address token) private view returns (bool) {
        return chain != 0 && origins[token].chain == chain;
    }

    /// Burns or locks the caller's tokens. The transfer is of what really reached the vault.
    function take(uint32 chain, address token, address to, uint256 value) private returns (Transfer memory t) {
        require(to != address(0), "bridge: the recipient is missing");
        if (isFrom(chain, token)) {
            Wrapped(token).burn(msg.sender, value);
            t = Transfer(Kind.Home, origins[token].token, to, value, "");
        } else {
            address into = vault(chain, nthVault(msg.sender, 0));
            uint256 before = IERC20(token).balanceOf(into);
            IERC20(token).safeTransferFrom(msg.sender, into, value);
            t = Transfer(Kind.Abroad, token, to, Math.min(value, IERC20(token).balanceOf(into) - before), "");
        }
        emit Sent(chain, token, msg.sender, to, t.value);
    }

    /// Mints or releases tokens, and returns how many the vaults lacked.
    function pay(uint32 chain, address token, address to, uint256 value, bytes calldata vaults) private returns (uint256 left) {
        if (isFrom(chain, token)) {
            Wrapped(token).mint(to, value);
        } else {
            left = value;
            for (uint256 i; left > 0 && i < (vaults.length == 0 ? 256 : vaults.length); i++) {
                left -= release(chain, vaults.length == 0 ? nthVault(to, i) : uint8(vaults[i]), IERC20(token), to, left);
            }
        }
        emit Received(chain, token, to, value - left);
    }

    function release(uint32 chain, uint8 index, IERC20 token, address to, uint256 most) private returns (uint256 value) {
        address from = vault(chain, index);
        value = Math.min(most, token.balanceOf(from));
        if (value == 0) return 0;
        if (from.code.length == 0) new Vault{salt: vaultSalt(chain, index)}();
        Vault(from).pay(token, to, value);
    }

    function nextMessage(uint32 chain) private returns (bytes memory data) {
        address sender;
        (sender, data) = HARBORLINE.receiveMessage(chain);
        require(sender == address(this), "bridge: the message is not from the bridge");
    }

    function sendTransfer(uint32 chain, Transfer memory t) private {
        HARBORLINE.sendMessage(chain, address(this), abi.encode(t.kind, t.token, t.to, t.value, t.open));
    }

    /// Also returns the token on this chain.
    function nextTransfer(uint32 chain) private returns (Transfer memory t, address token) {
        bytes memory data = nextMessage(chain);
        require(abi.decode(data, (Kind)) != Kind.Introduction, "bridge: the message is an introduction");
        (t.kind, t.token, t.to, t.value, t.open) = abi.decode(data, (Kind, address, address, uint256, string));
        token = t.kind == Kind.Home ? t.token : wrappers[chain][t.token];
        require(token != address(0), "bridge: the token has not been introduced");
        require(isFrom(chain, token) == (t.kind == Kind.Abroad), "bridge: the token is not at home here");
    }

    function debt(uint32 chain, address token, address to) private pure returns (bytes32) {
        return keccak256(abi.encode(chain, token, to));
    }

    /// Counts from an account's own vault.
    function nthVault(address account, uint256 n) private pure returns (uint8) {
        return uint8(uint256(uint160(account)) + n);
    }

    function vaultSalt(uint32 chain, uint8 index) private pure returns (bytes32) {
        return bytes32(uint256(chain) << 8 | index);
    }
}

/// Holds locked tokens. It is deployed when it first has to pay.
contract Vault {
    function pay(IERC20 token, address to, uint256 value) external {
        require(msg.sender == address(BRIDGE));
        SafeERC20.safeTransfer(token, to, value);
    }
}

/// Stands for a token of another chain.
contract Wrapped is CountedToken {
    modifier onlyBridge() {
        require(msg.sender == address(BRIDGE), "wrapped: only the bridge may");
        _;
    }

    function describe(string calldata name_, string calldata symbol_, uint8 decimals_) external onlyBridge {
        name = name_;
        symbol = symbol_;
        decimals = decimals_;
    }

    function mint(address to, uint256 value) external onlyBridge {
        balanceOf[to] += value;
        HARBORLINE.add("minted", value);
        emit Transfer(address(0), to, value);
    }

    function burn(address from, uint256 value) external onlyBridge {
        debit(from, value);
        HARBORLINE.add("burnt", value);
        emit Transfer(from, address(0), value);
    }
}
