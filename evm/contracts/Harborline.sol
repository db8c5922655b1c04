// SPDX-License-Identifier: MIT
pragma solidity ^0.8.24;

/// The system contract, through which contracts take part in bundles. A chain is named by its number in the registry.
///
/// All that it does is undone if the calling frame reverts. The functions up to sendCoin work only in the calls of a leg.
interface IHarborline {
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
    /// before those of its "then". It works in any leg.
    function credit(bytes32 slot, string calldata name, uint256 unit) external;

    /// Pays the call's value to an account on the coin's chain, and returns what is less than a unit to the caller. Unless name is
    /// empty, the payment sets that open amount.
    function sendCoin(bytes32 account, string calldata name) external payable;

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
