// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity 0.8.39;

import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Multicall} from "@openzeppelin/contracts/utils/Multicall.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {EIP712} from "@openzeppelin/contracts/utils/cryptography/EIP712.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Certifier} from "./Certifier.sol";
import {Committee} from "./Committee.sol";
import {Account, Checkpoint, Encoding, Message, Quorum} from "./Encoding.sol";

/// Holds the tokens behind one Coppice network's ledger. It has no owner and no upgrades.
///
///     live:    deposit -> inbox -> the market -> publish, post -> dispute period -> claim
///     frozen:  escape and refund, by the last checkpoint that was mature at the freeze
///
/// It believes a majority of the coordinators, and verifies no proof. IT IS NOT AUDITED.
contract Bridge is Certifier, EIP712("Coppice", "1"), Multicall, ReentrancyGuardTransient {
    using SafeERC20 for IERC20;
    using SafeCast for uint256;

    /// What is kept of a checkpoint, in one storage slot. A collision of 216 bits takes 2^108 hashes.
    struct Record {
        bytes27 hash;
        uint40 postedAt;
    }

    IERC20 public immutable token;
    /// How many of the token's smallest units are one unit of the ledger, whose amounts have 64 bits.
    uint256 public immutable unit;
    /// May freeze the bridge and raise the cap, and do nothing else.
    address public immutable guardian;
    /// Seconds from the posting of a checkpoint until it is mature. The guardian must act within them.
    uint32 public immutable disputePeriod;
    /// Seconds without progress after which anybody may freeze the bridge.
    uint32 public immutable timeout;
    /// The block that has its creation. Readers of its logs start there.
    uint256 public immutable deployedIn = block.number;

    // These six share one storage slot.
    /// The number of the latest message.
    uint40 public inboxCount;
    /// The sum of all deposits. Its overflow is refused, so every total in the ledger fits 64 bits.
    uint64 public deposited;
    /// The latest checkpoint's `number`, `time` and `inboxCount`.
    uint32 public checkpointCount;
    uint40 public checkpointTime;
    uint40 public consumedCount;
    /// Zero while the bridge is live.
    uint40 public frozenAt;

    /// No deposit takes the bridge's balance above this many units. It bounds what can be stolen at once.
    uint64 public cap;

    mapping(uint64 number => bytes32) public inboxHash;
    mapping(uint64 number => Record) public checkpoints;
    /// All that claims and the escape have paid to an account.
    mapping(address owner => uint256 units) public paid;
    mapping(uint64 number => bool) public isRefunded;
    mapping(bytes32 link => bool) public isPublished;

    event Queued(
        uint64 indexed number, bytes32 previous, address indexed account, uint64 amount, uint64 time
    );
    event Published(bytes32 indexed link, bytes32 previous, bytes leaves);
    event Posted(uint64 indexed number, Checkpoint checkpoint);
    event Paid(address indexed account, uint256 amount);
    event Refunded(uint64 indexed number, address indexed account, uint64 amount);
    event CapRaised(uint64 cap);
    event Frozen(address indexed by);

    error InvalidParameters();
    error IsFrozen();
    error NotFrozen();
    error InvalidDeposit();
    error CapExceeded();
    error NotGuardian();
    /// The token moved another amount than it was asked to.
    error InexactTransfer();
    /// The checkpoint's number or parent is not that of the next checkpoint.
    error NotNext();
    /// The checkpoint's time is before its parent's, or in the future.
    error InvalidTime();
    /// The checkpoint has read fewer messages than its parent, or other messages than the inbox has.
    error InboxMismatch();
    error NotPublished();
    error UnknownCheckpoint();
    error UnknownMessage();
    /// The checkpoint is in its dispute period, or was at the freeze.
    error NotMature();
    /// A later checkpoint was mature at the freeze.
    error NotLastMature();
    error InvalidProof();
    error NothingDue();
    error NotTimedOut();

    modifier whileLive() {
        require(frozenAt == 0, IsFrozen());
        _;
    }

    constructor(
        bytes32 network_,
        IERC20 token_,
        uint256 unit_,
        uint64 cap_,
        address[] memory founders,
        address guardian_,
        uint32 disputePeriod_,
        uint32 timeout_
    ) Certifier(network_, founders) {
        require(address(token_).code.length > 0 && guardian_ != address(0), InvalidParameters());
        // A payment has at most 65 bits, so multiplying it by the unit cannot overflow.
        require(unit_ > 0 && unit_ <= type(uint128).max && cap_ > 0, InvalidParameters());
        // A checkpoint that is posted promptly must be mature long before anybody can void it.
        require(disputePeriod_ > 0 && timeout_ / 2 >= disputePeriod_, InvalidParameters());

        token = token_;
        unit = unit_;
        cap = cap_;
        guardian = guardian_;
        disputePeriod = disputePeriod_;
        timeout = timeout_;
        checkpointTime = _now();
        // Checkpoint 0 names the network as its parent, and is always mature. It makes the first
        // checkpoint, and a freeze before that is mature, like any other.
        Checkpoint memory genesis = Checkpoint(0, network_, 0, 0, 0, 0, 0, 0, 0);
        checkpoints[0] = Record(bytes27(Encoding.hash(genesis)), 0);
    }

    /// Takes `amount * unit` of the caller's tokens, for the market to credit to `account`.
    function deposit(address account, uint64 amount) external whileLive nonReentrant {
        require(amount > 0 && account != address(0) && account != address(this), InvalidDeposit());
        deposited += amount;
        _enqueue(account, amount);

        uint256 expected = token.balanceOf(address(this)) + amount * unit;
        require(expected <= cap * unit, CapExceeded());
        uint256 before = token.balanceOf(msg.sender);
        token.safeTransferFrom(msg.sender, address(this), amount * unit);
        require(token.balanceOf(address(this)) == expected, InexactTransfer());
        // A token that charges the sender would charge the bridge for each payment.
        require(token.balanceOf(msg.sender) + amount * unit == before, InexactTransfer());
    }

    /// Makes room for deposits. Anybody can fill the cap, and so keep provers from adding to their stake.
    function raiseCap(uint64 cap_) external whileLive {
        require(msg.sender == guardian, NotGuardian());
        require(cap_ > cap, InvalidParameters());
        cap = cap_;
        emit CapRaised(cap_);
    }

    /// Puts a part of a checkpoint's changed leaves on the chain, so that an escape needs nobody's
    /// files. Anybody may call it. A part that no checkpoint leads to means nothing.
    function publish(bytes32 previous, bytes calldata leaves) external whileLive {
        require(previous == 0 || isPublished[previous], NotPublished());
        bytes32 link = keccak256(abi.encodePacked(previous, leaves));
        isPublished[link] = true;
        emit Published(link, previous, leaves);
    }

    /// Appends the next checkpoint, and starts its dispute period. Anybody may call it.
    function post(Checkpoint calldata checkpoint, Quorum calldata quorum) external whileLive {
        // Two majorities may share only one member, so one liar can have two histories signed.
        // Naming the parent is what makes the bridge pay from only one.
        uint32 latest = checkpointCount;
        require(checkpoint.number == latest + 1, NotNext());
        require(bytes27(checkpoint.previous) == checkpoints[latest].hash, NotNext());
        uint64 time = checkpoint.time;
        require(time >= checkpointTime && time <= block.timestamp, InvalidTime());
        uint64 consumed = checkpoint.inboxCount;
        require(consumed >= consumedCount && consumed <= inboxCount, InboxMismatch());
        require(checkpoint.inboxHash == inboxHash[consumed], InboxMismatch());
        require(checkpoint.changes == 0 || isPublished[checkpoint.changes], NotPublished());
        bytes32 hash = Encoding.hash(checkpoint);
        Committee.requireMajority(committee, _hashTypedDataV4(hash), quorum);

        // Both casts are bounded above, by the time and by `inboxCount`.
        checkpointCount = latest + 1;
        checkpointTime = uint40(time);
        consumedCount = uint40(consumed);
        checkpoints[latest + 1] = Record(bytes27(hash), _now());
        committee = checkpoint.nextCommittee;
        emit Posted(checkpoint.number, checkpoint);
    }

    /// Pays an account what it had withdrawn by any mature checkpoint, less what it has been paid.
    /// Anybody may call it.
    function claim(
        Checkpoint calldata checkpoint,
        Account calldata account,
        bytes32[] calldata proof
    ) external nonReentrant {
        _requireMature(checkpoint);
        _requireLeaf(checkpoint.accountsRoot, Encoding.hash(account), proof);
        _payUpTo(account.owner, account.withdrawn);
    }

    /// Freezes the bridge for good. Anybody may, once the latest checkpoint is older than the timeout.
    /// Its age is counted from its signed time, so posting a withheld checkpoint gains no time.
    function freeze() external whileLive {
        require(msg.sender == guardian || _hasTimedOut(checkpointTime), NotTimedOut());
        _freeze();
    }

    /// Freezes the bridge for good, if no checkpoint has read `message` within the timeout.
    function freezeIgnored(Message calldata message) external whileLive {
        _requireQueued(message);
        require(message.number > consumedCount && _hasTimedOut(message.time), NotTimedOut());
        _freeze();
    }

    /// After a freeze, pays an account all that it had by the last mature checkpoint, less what it
    /// has been paid. Anybody may call it.
    function escape(Checkpoint calldata last, Account calldata account, bytes32[] calldata proof)
        external
        nonReentrant
    {
        _requireLastMature(last);
        _requireLeaf(last.accountsRoot, Encoding.hash(account), proof);
        _payUpTo(account.owner, uint256(account.withdrawn) + account.held);
    }

    /// After a freeze, pays a deposit that the last mature checkpoint had not read, to the account
    /// that it was for. Anybody may call it.
    function refund(Checkpoint calldata last, Message calldata message) external nonReentrant {
        _requireLastMature(last);
        _requireQueued(message);
        require(message.number > last.inboxCount, NothingDue());
        require(!isRefunded[message.number], NothingDue());
        isRefunded[message.number] = true;
        emit Refunded(message.number, message.account, message.amount);
        token.safeTransfer(message.account, message.amount * unit);
    }

    /// A certificate has no dispute period. A freeze may mean that the keys are stolen, so it ends them all.
    function requireCertified(bytes32 batch, Quorum calldata quorum)
        public
        view
        override
        whileLive
    {
        super.requireCertified(batch, quorum);
    }

    /// Whether a checkpoint's dispute period has ended, and did so no later than the freeze.
    /// If a checkpoint is mature, so are all before it, for good.
    function isMature(uint64 number) public view returns (bool) {
        if (number > checkpointCount) return false;
        uint256 end = frozenAt == 0 ? block.timestamp : frozenAt;
        return number == 0 || uint256(checkpoints[number].postedAt) + disputePeriod <= end;
    }

    function _enqueue(address account, uint64 amount) private {
        uint64 number = ++inboxCount;
        Message memory message = Message(number, inboxHash[number - 1], account, amount, _now());
        inboxHash[number] = Encoding.hash(message);
        emit Queued(number, message.previous, account, amount, message.time);
    }

    function _payUpTo(address owner, uint256 total) private {
        uint256 before = paid[owner];
        require(total > before, NothingDue());
        paid[owner] = total;
        emit Paid(owner, total - before);
        token.safeTransfer(owner, (total - before) * unit);
    }

    function _freeze() private {
        frozenAt = _now();
        emit Frozen(msg.sender);
    }

    function _requireMature(Checkpoint calldata checkpoint) private view {
        bytes27 hash = bytes27(Encoding.hash(checkpoint));
        require(hash == checkpoints[checkpoint.number].hash, UnknownCheckpoint());
        require(isMature(checkpoint.number), NotMature());
    }

    function _requireLastMature(Checkpoint calldata checkpoint) private view {
        require(frozenAt != 0, NotFrozen());
        _requireMature(checkpoint);
        require(!isMature(checkpoint.number + 1), NotLastMature());
    }

    function _requireQueued(Message calldata message) private view {
        require(Encoding.hash(message) == inboxHash[message.number], UnknownMessage());
    }

    function _requireLeaf(bytes32 root, bytes32 leaf, bytes32[] calldata proof) private pure {
        require(MerkleProof.verifyCalldata(proof, root, leaf), InvalidProof());
    }

    function _hasTimedOut(uint256 since) private view returns (bool) {
        return block.timestamp > since + timeout;
    }

    function _now() private view returns (uint40) {
        return block.timestamp.toUint40();
    }
}
