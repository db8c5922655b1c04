// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {CountedToken} from "./CountedToken.sol";
import {HARBORLINE} from "./Harborline.sol";

/// Is an asset of a chain with a bank, as an ERC-20. HARBORLINE.assetToken makes it, and it has no owner.
///
/// Its name and symbol are the asset's whole name. It has no decimals, so an amount is the same number on every chain.
/// It is minted only for a payment from the asset's home, and burnt only for one to there. Those work only in the calls of a leg.
contract AssetToken is CountedToken {
    /// What has arrived as open amounts, and has not been claimed.
    mapping(address => uint256) public owed;
    /// A balance at the time of mark, plus one.
    mapping(address => uint256) private marks;

    /// Takes the next payment from the home, and mints it for its payee. Only a deciding leg can do so for an open amount.
    function accept() external returns (address to, uint256 value) {
        string memory open;
        (to, value, open) = HARBORLINE.receiveAsset();
        if (bytes(open).length > 0) value = HARBORLINE.amount(open);
        mint(to, value);
    }

    /// Takes the next payment, which is of an open amount, and owes it. Follow it with claim in the leg's "then".
    function acceptLater() external {
        (address to, , string memory open) = HARBORLINE.receiveAsset();
        require(bytes(open).length > 0, "asset: the payment has a plain amount");
        uint256 slot;
        assembly { slot := owed.slot }
        HARBORLINE.credit(keccak256(abi.encode(to, slot)), open, 1);
    }

    /// Mints what an address is owed. Anyone may call it.
    function claim(address to) external {
        uint256 value = owed[to];
        delete owed[to];
        mint(to, value);
    }

    /// Burns the caller's tokens, and pays them to an account on the home. Unless open is empty, the payment sets that open amount.
    function send(bytes32 account, uint256 value, string calldata open) public {
        debit(msg.sender, value);
        HARBORLINE.add("burnt", value);
        emit Transfer(msg.sender, address(0), value);
        HARBORLINE.sendAsset(account, SafeCast.toUint64(value), open);
    }

    /// Notes the caller's balance, for sendGain.
    function mark() external {
        marks[msg.sender] = balanceOf[msg.sender] + 1;
    }

    /// Is send for all that the caller has gained since mark.
    function sendGain(bytes32 account, string calldata open) external {
        uint256 marked = marks[msg.sender];
        require(marked > 0, "asset: call mark first");
        delete marks[msg.sender];
        send(account, balanceOf[msg.sender] - (marked - 1), open);
    }

    function mint(address to, uint256 value) private {
        require(to != address(0), "asset: the recipient is missing");
        balanceOf[to] += value;
        HARBORLINE.add("minted", value);
        emit Transfer(address(0), to, value);
    }
}
