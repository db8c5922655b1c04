// SPDX-License-Identifier: MIT
pragma solidity ^0.8.27;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {TimelockController} from "@openzeppelin/contracts/governance/TimelockController.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Multicall} from "@openzeppelin/contracts/utils/Multicall.sol";
import {RateLimiter} from "@openzeppelin/contracts/utils/RateLimiter.sol";
import {ReentrancyGuard} from "@openzeppelin/contracts/utils/ReentrancyGuard.sol";

/// Holds on Ethereum the tokens for which a Harborline network's port has minted assets. It trusts a threshold of wardens, and
/// has had no outside audit. docs/build/port.md describes it.
///
/// All that the port must know is in one numbered list of entries. All that it answers is in statements. Amounts are in a
/// token's units, unless they are called raw. The owner is a timelock that only the governor can use.
contract Port is Multicall, Ownable, ReentrancyGuard {
    using RateLimiter for RateLimiter.RefillingBucket;
    using SafeERC20 for IERC20;

    enum Kind {
        Deposit, // token, who, account, amount
        Token, // token, symbol, and the daily cap as amount
        Wardens, // wardens, and the threshold as amount
        Receiver, // who, and a chain's number as amount
        Accepted, // a statement's number as amount
        Dropped, // the same
        Closed
    }

    struct Entry {
        Kind kind;
        address token;
        address who;
        bytes32 account;
        uint64 amount;
        string symbol;
        address[] wardens;
        uint64 blockNumber;
        uint64 time;
    }

    /// The port has taken the first `entries`, whose running hash is `hash`. The roots are of all withdrawals so far, and of who owns the rest.
    struct Statement {
        uint64 number;
        uint64 entries;
        bytes32 hash;
        bytes32 withdrawals;
        bytes32 exits;
    }

    /// A leaf of either tree. A withdrawal is the `nth` of the submission `id`, or returns the deposit with that number. An exit has neither,
    /// and one without a payee is the owner's.
    struct Leaf {
        bytes32 id;
        uint64 nth;
        address token;
        address to;
        uint64 amount;
        uint64 tip;
    }

    struct Listing {
        address token;
        string symbol;
        uint128 unit; // raw
        uint64 cap;
    }

    struct Terms {
        bytes32 network;
        address[] wardens;
        uint64 threshold;
        address guardian;
        address governor;
        uint32 delay; // before a statement can be accepted
        uint32 notice; // before the governor's changes
        uint32 silence; // before anyone can close the contract
    }

    struct Token {
        uint128 unit;
        uint64 cap;
        RateLimiter.RefillingBucket caps;
    }

    uint256 private constant MAX_WARDENS = 16;
    /// Harborline's limit on an asset's supply.
    uint256 private constant MAX_UNITS = 4e18;
    bytes32 private constant IN = bytes32(uint256(0));
    bytes32 private constant OUT = bytes32(uint256(1));

    bytes32 public immutable network;
    uint256 public immutable delay;
    uint256 public immutable silence;
    uint256 public immutable firstBlock;

    address public guardian;
    uint64 public threshold;
    address[] private wardens;
    mapping(address => Token) private tokens;
    mapping(string => address) public tokenOf;

    uint64 public entryCount;
    bool public closed;
    /// The running hash after so many entries.
    mapping(uint64 => bytes32) public hashAfter;
    mapping(uint64 => bool) public refunded;

    /// Each number is used once, whether its statement is accepted or not.
    uint64 public nextNumber = 1;
    uint64 public proposedAt;
    uint64 public acceptedAt;
    Statement private proposed;
    Statement private accepted;
    /// How much of a leaf has been paid, by its hash.
    mapping(bytes32 => uint256) public paid;

    event Entered(uint64 indexed number, Entry entry);
    event Proposed(Statement statement);
    /// `left` is what the leaf still waits for, as the cap allows.
    event Paid(bytes32 indexed id, address indexed to, address token, uint256 amount, uint256 left);

    error BadTerms(string why);
    error IsClosed();
    error IsOpen();
    error UnknownToken();
    error NoAccount();
    error NotWholeUnits(uint256 unit);
    error ArrivedShort();
    error OverCap(uint256 available);
    error NotNext();
    error WrongEntries();
    error TooFewWardens();
    error NotGuardian();
    error TooEarly(uint256 until);
    error WrongProof();
    error AlreadyPaid();

    modifier whileOpen() {
        require(!closed, IsClosed());
        _;
    }

    constructor(Terms memory terms, Listing[] memory listings) Ownable(timelockFor(terms)) {
        // The governor must have time to undo a false statement before a closing lifts the caps.
        require(terms.delay > 0 && terms.silence > uint256(terms.notice) + terms.delay, BadTerms("the silence must outlast the notice and the delay"));
        (network, delay, silence, firstBlock) = (terms.network, terms.delay, terms.silence, block.number);
        changeGuardian(terms.guardian);
        changeWardens(terms.wardens, terms.threshold);
        for (uint256 i; i < listings.length; i++) list(listings[i]);
        acceptedAt = uint64(block.timestamp);
        enterNumber(Kind.Accepted, 0);
    }

    function timelockFor(Terms memory terms) private returns (address) {
        require(terms.governor != address(0), BadTerms("there is no governor"));
        address[] memory governors = new address[](1);
        governors[0] = terms.governor;
        return address(new TimelockController(terms.notice, governors, governors, address(0)));
    }

    function deposit(IERC20 token, bytes32 account, uint256 raw) external whileOpen nonReentrant {
        Token storage listed = tokens[address(token)];
        require(listed.unit != 0, UnknownToken());
        require(account != 0, NoAccount());
        require(raw != 0 && raw % listed.unit == 0, NotWholeUnits(listed.unit));
        uint256 amount = raw / listed.unit;
        require(listed.caps.tryConsume(IN, amount), OverCap(listed.caps.available(IN)));
        uint256 before = token.balanceOf(address(this));
        require(before / listed.unit + amount <= MAX_UNITS, OverCap(0));
        token.safeTransferFrom(msg.sender, address(this), raw);
        require(token.balanceOf(address(this)) >= before + raw, ArrivedShort());
        Entry memory entry;
        (entry.token, entry.who, entry.account, entry.amount) = (address(token), msg.sender, account, uint64(amount));
        enter(entry);
    }

    /// What a warden signs. No wallet would: it has neither the prefix of a message, nor the form of a transaction.
    function digest(Statement calldata s) public view returns (bytes32) {
        return keccak256(abi.encode(keccak256("harborline/port/1"), block.chainid, address(this), network, s));
    }

    /// The signatures are in the order of the wardens.
    function propose(Statement calldata s, bytes[] calldata signatures) external whileOpen {
        require(proposedAt == 0 && s.number == nextNumber, NotNext());
        require(s.entries >= accepted.entries, WrongEntries());
        checkEntries(s);
        require(signatures.length == threshold, TooFewWardens());
        bytes32 hash = digest(s);
        uint256 next;
        for (uint256 i; i < signatures.length; i++) {
            address signer = ECDSA.recoverCalldata(hash, signatures[i]);
            do require(next < wardens.length, TooFewWardens());
            while (wardens[next++] != signer);
        }
        (proposed, proposedAt) = (s, uint64(block.timestamp));
        emit Proposed(s);
    }

    /// The guardian can stop a statement, and cannot make one.
    function veto(uint64 number) external whileOpen {
        require(msg.sender == guardian, NotGuardian());
        require(proposedAt != 0 && number == nextNumber, NotNext());
        settle(Kind.Dropped);
    }

    function accept() external whileOpen {
        require(proposedAt != 0, NotNext());
        require(block.timestamp >= proposedAt + delay, TooEarly(proposedAt + delay));
        (accepted, acceptedAt) = (proposed, uint64(block.timestamp));
        settle(Kind.Accepted);
    }

    /// Pays as much of a withdrawal as the cap allows. Its tip goes to whoever pays the last of it.
    function claim(Leaf calldata leaf, bytes32[] calldata proof) external nonReentrant {
        pay(leaf, hashOf(false, leaf), accepted.withdrawals, proof);
    }

    /// Ends the port for good, as of the last accepted statement.
    function close() external whileOpen {
        require(block.timestamp >= acceptedAt + silence, TooEarly(acceptedAt + silence));
        closed = true;
        enterNumber(Kind.Closed, 0);
    }

    function exit(Leaf calldata leaf, bytes32[] calldata proof) external nonReentrant {
        require(closed, IsOpen());
        pay(leaf, hashOf(true, leaf), accepted.exits, proof);
    }

    /// Returns a deposit that the last accepted statement does not count.
    function refund(uint64 number, Entry calldata entry) external nonReentrant {
        require(closed, IsOpen());
        require(number > accepted.entries && number <= entryCount && entry.kind == Kind.Deposit, WrongEntries());
        require(hashAfter[number] == keccak256(abi.encode(hashAfter[number - 1], entry)), WrongProof());
        require(!refunded[number], AlreadyPaid());
        refunded[number] = true;
        emit Paid(bytes32(uint256(number)), entry.who, entry.token, entry.amount, 0);
        send(entry.token, entry.who, entry.amount);
    }

    /// A statement that the old wardens have signed is dropped.
    function setWardens(address[] calldata list_, uint64 threshold_) external onlyOwner whileOpen {
        changeWardens(list_, threshold_);
        if (proposedAt != 0) settle(Kind.Dropped);
    }

    function setGuardian(address guardian_) external onlyOwner whileOpen {
        changeGuardian(guardian_);
    }

    /// Adds a token, or changes its cap.
    function setToken(Listing calldata listing) external onlyOwner whileOpen {
        list(listing);
    }

    /// Names who gets, at a closing, what the port has sent to a chain.
    function setReceiver(uint32 chain, address receiver) external onlyOwner whileOpen {
        Entry memory entry;
        (entry.kind, entry.who, entry.amount) = (Kind.Receiver, receiver, chain);
        enter(entry);
    }

    /// Takes the place of a false statement. Its number is ignored, since that cannot be known when the notice begins.
    function restate(Statement calldata s) external onlyOwner whileOpen {
        checkEntries(s);
        (accepted, acceptedAt) = (s, uint64(block.timestamp));
        settle(Kind.Accepted);
    }

    function getWardens() external view returns (address[] memory) {
        return wardens;
    }

    function getProposed() external view returns (Statement memory) {
        return proposed;
    }

    function getAccepted() external view returns (Statement memory) {
        return accepted;
    }

    /// The raw amount of a unit, the daily cap, and how much of that can be deposited and paid out now.
    function getToken(address token) external view returns (uint256 unit, uint256 cap, uint256 canEnter, uint256 canLeave) {
        Token storage listed = tokens[token];
        return (listed.unit, listed.cap, listed.caps.available(IN), listed.caps.available(OUT));
    }

    /// A leaf is hashed twice, so that no inner node can pass for one. It has no position, so it is paid once in whatever tree.
    function hashOf(bool isExit, Leaf calldata leaf) public pure returns (bytes32) {
        return keccak256(bytes.concat(keccak256(abi.encode(isExit, leaf))));
    }

    function pay(Leaf calldata leaf, bytes32 hash, bytes32 root, bytes32[] calldata proof) private {
        require(MerkleProof.verifyCalldata(proof, root, hash), WrongProof());
        uint256 before = paid[hash];
        uint256 due = uint256(leaf.amount) + leaf.tip - before;
        require(due != 0, AlreadyPaid());
        uint256 part = due;
        if (!closed) {
            RateLimiter.RefillingBucket storage caps = tokens[leaf.token].caps;
            part = Math.min(due, caps.available(OUT));
            require(part != 0, OverCap(0));
            caps.consume(OUT, part);
        }
        paid[hash] = before + part;
        uint256 forPayee = Math.min(part, Math.saturatingSub(leaf.amount, before));
        address to = leaf.to == address(0) ? owner() : leaf.to;
        emit Paid(leaf.id, to, leaf.token, forPayee, due - part);
        send(leaf.token, to, forPayee);
        send(leaf.token, msg.sender, part - forPayee);
    }

    function send(address token, address to, uint256 amount) private {
        uint256 unit = tokens[token].unit;
        require(unit != 0, UnknownToken());
        if (amount != 0) IERC20(token).safeTransfer(to, amount * unit);
    }

    /// So a statement cannot count a deposit that a reorganization has removed, or that never was.
    function checkEntries(Statement calldata s) private view {
        require(s.entries <= entryCount && s.hash == hashAfter[s.entries], WrongEntries());
    }

    function settle(Kind kind) private {
        proposedAt = 0;
        enterNumber(kind, nextNumber++);
    }

    function changeGuardian(address guardian_) private {
        require(guardian_ != address(0), BadTerms("there is no guardian"));
        guardian = guardian_;
    }

    function changeWardens(address[] memory list_, uint64 threshold_) private {
        require(list_.length <= MAX_WARDENS, BadTerms("there are over 16 wardens"));
        require(threshold_ <= list_.length && 2 * threshold_ > list_.length, BadTerms("the threshold must be a majority of the wardens"));
        for (uint256 i; i < list_.length; i++) {
            require(list_[i] > (i == 0 ? address(0) : list_[i - 1]), BadTerms("the wardens must be distinct, and in rising order"));
        }
        (wardens, threshold) = (list_, threshold_);
        Entry memory entry;
        (entry.kind, entry.wardens, entry.amount) = (Kind.Wardens, list_, threshold_);
        enter(entry);
    }

    function list(Listing memory l) private {
        Token storage listed = tokens[l.token];
        require(l.cap != 0 && l.cap <= MAX_UNITS, BadTerms("a cap is from 1 to 4e18 units"));
        if (listed.unit == 0) {
            require(l.unit != 0 && l.token.code.length != 0, BadTerms("a token needs a contract and a unit"));
            require(isSymbol(bytes(l.symbol)) && tokenOf[l.symbol] == address(0), BadTerms("a symbol is new, and has up to 16 of a-z, 0-9 and _"));
            (listed.unit, tokenOf[l.symbol]) = (l.unit, l.token);
        }
        require(listed.unit == l.unit && tokenOf[l.symbol] == l.token, BadTerms("a token's symbol and unit never change"));
        listed.caps.sync(IN);
        listed.caps.sync(OUT);
        listed.cap = l.cap;
        listed.caps.updateSettings(1 days, l.cap);
        Entry memory entry;
        (entry.kind, entry.token, entry.symbol, entry.amount) = (Kind.Token, l.token, l.symbol, l.cap);
        enter(entry);
    }

    function isSymbol(bytes memory text) private pure returns (bool) {
        for (uint256 i; i < text.length; i++) {
            if ((text[i] < "a" || text[i] > "z") && (text[i] < "0" || text[i] > "9") && text[i] != "_") return false;
        }
        return text.length != 0 && text.length <= 16;
    }

    function enterNumber(Kind kind, uint64 number) private {
        Entry memory entry;
        (entry.kind, entry.amount) = (kind, number);
        enter(entry);
    }

    function enter(Entry memory entry) private {
        (entry.blockNumber, entry.time) = (uint64(block.number), uint64(block.timestamp));
        uint64 number = ++entryCount;
        hashAfter[number] = keccak256(abi.encode(hashAfter[number - 1], entry));
        emit Entered(number, entry);
    }
}
