// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IERC20Metadata} from "@openzeppelin/contracts/token/ERC20/extensions/IERC20Metadata.sol";
import {HARBORLINE} from "./Harborline.sol";

/// An ERC-20 whose supply is in the counters "minted" and "burnt", so that mints and burns do not wait for each other.
abstract contract CountedToken is IERC20Metadata {
    string public name;
    string public symbol;
    uint8 public decimals;
    mapping(address => uint256) public balanceOf;
    mapping(address => mapping(address => uint256)) public allowance;

    function totalSupply() external view returns (uint256) {
        unchecked { return HARBORLINE.sum(address(this), "minted") - HARBORLINE.sum(address(this), "burnt"); }
    }

    function approve(address spender, uint256 value) external returns (bool) {
        allowance[msg.sender][spender] = value;
        emit Approval(msg.sender, spender, value);
        return true;
    }

    function transfer(address to, uint256 value) external returns (bool) {
        return move(msg.sender, to, value);
    }

    function transferFrom(address from, address to, uint256 value) external returns (bool) {
        uint256 allowed = allowance[from][msg.sender];
        require(allowed >= value, "wrapped: the allowance is too low");
        if (allowed != type(uint256).max) allowance[from][msg.sender] = allowed - value;
        return move(from, to, value);
    }

    function move(address from, address to, uint256 value) private returns (bool) {
        require(to != address(0), "wrapped: the recipient is missing");
        debit(from, value);
        balanceOf[to] += value;
        emit Transfer(from, to, value);
        return true;
    }

    function debit(address from, uint256 value) internal {
        require(balanceOf[from] >= value, "wrapped: the balance is too low");
        balanceOf[from] -= value;
    }
}
