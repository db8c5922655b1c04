// SPDX-License-Identifier: MIT
pragma solidity ^0.8.24;

/// A bundle that a contract wants to be made in its name. docs/build/errands.md has the rules.
struct Errand {
    Leg[] legs; // on different chains. An empty one is added for this chain, unless it has one
    Amount[] amounts;
    uint32 decider; // the chain whose leg runs last and holds nothing, or 0
    uint32 within; // it lapses once block.timestamp has grown by so much, which is at most 600
}

/// One on a Go chain has only steps. One on an EVM chain has the other fields, as in docs/build/evm.md.
struct Leg { uint32 chain; Step[] steps; bool deposit; Call[] calls; bool lateDeposit; Call[] then; }

/// A call on a Go chain, whose args are JSON.
struct Step { string method; string args; }

/// Without gas it gets all that its leg has left.
struct Call { address to; uint256 value; bytes data; uint64 gas; }

/// An open amount, which the leg on the setter's chain sets within these bounds.
struct Amount { string name; uint32 setter; uint64 min; uint64 max; }

/// The system contract, through which contracts take part in bundles. A chain is named by its number in the registry.
///
/// All that it does is undone if the calling frame reverts. The functions up to sendCoin work only in the calls of a leg.
interface IHarborline {
    event ErrandPlaced(address indexed party, bytes32 indexed id, uint64 until);

    /// Sends up to 983 bytes to a contract on another chain. The bundle commits only if that contract receives them.
    function sendMessage(uint32 chain, address receiver, bytes calldata data) external;

    /// Takes the next message from a chain, which must be for the caller. Whether to believe that chain is up to the caller.
    function receiveMessage(uint32 chain) external returns (address sender, bytes memory data);

    /// Gives its value to an open amount that this leg is to set. The bundle aborts if that is out of bounds, or set twice.
    function setAmount(string calldata name, uint64 value) external;

    /// Returns an open amount that an earlier call of this leg has set, or any other if this leg decides. Otherwise the bundle
    /// aborts. Anyone can declare any amount: only a message that names it shows that it has been paid.
    function amount(string calldata name) external view returns (uint64);

    /// Adds an open amount, times a unit, to a slot of the caller's storage, modulo 2^256. That happens after the leg's calls and
    /// before those of its "then". It works in any leg. A contract whose code does not name it must use DELEGATECALL.
    function credit(bytes32 slot, string calldata name, uint256 unit) external;

    /// Takes the next message from a Go chain, which must be a number from its answer to a query. The args are JSON, as that chain
    /// writes them. The number is between least and most, which are equal unless it has come as an open amount.
    function receiveNumber(uint32 chain, string calldata query, string calldata args, string calldata field)
        external returns (uint256 least, uint256 most);

    /// Pays the call's value to an account on the coin's chain, and returns what is less than a unit to the caller. Unless name is
    /// empty, the payment sets that open amount.
    function sendCoin(bytes32 account, string calldata name) external payable;

    /// Asks for a bundle, which commits once or lapses. The caller is its party. Its calls on this chain come from the caller's own
    /// address, so a contract whose code does not name this function must use DELEGATECALL. The party pays each leg's gas.
    function placeErrand(Errand calldata errand) external returns (bytes32 id);

    /// Returns the account, on every chain, of an address that places errands on a chain.
    function partyAccount(uint32 home, address party) external view returns (bytes32);

    /// Returns the ERC-20 of an asset, by its whole name, and makes it unless it exists. It is at the same address on every chain.
    function assetToken(string calldata asset) external returns (address);

    /// Is for an asset's token alone. It pays an account on the asset's home, as sendCoin does.
    function sendAsset(bytes32 account, uint64 value, string calldata name) external;

    /// Is for an asset's token alone. It takes the next payment from the asset's home, which has a value or names an open amount.
    function receiveAsset() external returns (address payee, uint64 value, string memory name);

    /// Adds to one of the caller's counters, modulo 2^256. Any number of open bundles can do so at once.
    function add(bytes32 counter, uint256 value) external;

    /// Returns a contract's counter. It may have to wait for the bundles that are adding to it.
    function sum(address owner, bytes32 counter) external view returns (uint256);

    /// Pays the base fees so far to the chain's feeRecipient.
    function collectFees() external returns (uint256);
}

IHarborline constant HARBORLINE = IHarborline(address(0x4842));
