import com.fasterxml.jackson.annotation.JsonAlias
import com.fasterxml.jackson.annotation.JsonIgnore
import java.time.Instant

data class Item(val name: String, val count: Int)

data class Player(
    val name: String,
    val bag: List<Item>,
    val hand: Item?,
    val slots: Map<String, Item>,
    val isBanned: Boolean,
)

data class Account(
    val name: String,
    val isBanned: Boolean = false,
    val level: Int = 1,
    @JsonAlias("coins") val gold: Long = 0,
)

data class Settings(
    var isMuted: Boolean = false,
    var xPos: Int = 0,
    val tags: MutableList<String> = mutableListOf(),
)

@JvmInline value class Gold(val amount: Long)

data class Wallet(val gold: Gold, private val pin: Int, internal val bank: String = "none") {
    val isEmpty: Boolean get() = gold.amount == 0L
    val summary: String by lazy { "$gold at $bank" }
}

sealed interface Reward {
    data class Coins(val amount: Long) : Reward

    data object Nothing : Reward
}

data class Quest(val rewards: List<Reward>, val due: Instant, val where: Pair<Int, String>)

data class Box<T>(val content: T)

data class Wrapped(val box: Box<Set<Item>>)

data class Wide(val isOpen: Boolean?, val isbn: String, val url: String, val aB: Int, val Big: Int)

class Counter(val name: String) {
    private var hits = 0

    fun hit() = apply { hits++ }
}

fun player() = Player("ada", listOf(Item("sword", 1)), null, mapOf("a" to Item("stick", 2)), true)

fun account() = Account("ada", true, 0, 500)

fun settings() = Settings(true, 3, mutableListOf("a"))

fun wallet() = Wallet(Gold(500), 1234, "north").also { it.summary }

fun quest() = Quest(listOf(Reward.Coins(5), Reward.Nothing), Instant.EPOCH, 1 to "cave")

fun wrapped() = Wrapped(Box(setOf(Item("sword", 1))))

fun wide() = Wide(true, "1", "2", 3, 4)

fun counter() = Counter("ada").hit()

fun equipAndWear(p: Player) = p.copy(bag = emptyList(), hand = p.bag[0].copy(count = 1))

class Adventurer(val name: String) {
    val bag: MutableList<String> by lazy { mutableListOf() }

    @delegate:Transient val seen: MutableList<String> by lazy { mutableListOf() }

    @get:JsonIgnore val heard: MutableList<String> by lazy { mutableListOf() }
}

interface Funds {
    fun deposit(more: Long)
}

class Purse : Funds {
    private var gold = 0L

    override fun deposit(more: Long) {
        gold += more
    }
}

class Hero : Funds by Purse()

class Scores(val byName: Map<String, Int>, val all: MutableList<Int>, val newestFirst: List<Int>)

fun lazyBag() = Adventurer("ada").apply { bag.add("sword") }

fun lazyCaches() = Adventurer("ada").apply { seen.add("a"); heard.add("b"); bag.size }

fun poorHero() = Hero()

fun richHero() = Hero().apply { deposit(500) }

fun withDefault() = Scores(mapOf("a" to 1).withDefault { 0 }, mutableListOf(), listOf())

fun reversedView() = mutableListOf(1, 2).let { Scores(mapOf(), it, it.asReversed()) }

class Clan(val name: String, val size: Int = name.length, val tax: Int = 5, val id: java.util.UUID = java.util.UUID.randomUUID()) {
  lateinit var leader: String
  private val lock = Any()
  private val _members = mutableListOf<String>()
  val members: List<String> get() = _members
  var updated: Long = 0
  var gold: Long = 0
    set(value) { field = value; updated = System.nanoTime() }
  var motto: String by kotlin.properties.Delegates.observable("") { _, _, _ -> }
  val title: String by lazy { name.uppercase() }

  init { require(name.isNotBlank()) { "a clan has a name" } }

  fun join(member: String) = synchronized(lock) { _members.add(member) }
  override fun toString() = "$title $size $tax $id $leader $members $updated $gold $motto"
}

class Visit(val name: String) { val day: java.time.LocalDate by lazy { java.time.LocalDate.now() } }

class Ledger : Funds {
  private val opened = java.time.LocalDate.now()
  override fun deposit(more: Long) { require(opened.year > more) }
}

class Banker : Funds by Ledger() { var name = "bob" }

fun clan() = Clan("red").apply { leader = "ada"; join("bob"); gold = 5; motto = "on" }
fun visit() = Visit("ada")
fun banker() = Banker()

sealed class Ware(val price: Int) {
  data object Potion : Ware(9)
  object Elixir : Ware(50)
  @dev.leasehold.Reinterpreted("price") object Scroll : Ware(20)
}

data class Stall(val ware: Ware)

fun stall() = Stall(Ware.Potion)
fun priceAt(stall: Stall) = stall.ware.price
fun prices() = listOf(Ware.Potion.price, Ware.Elixir.price, Ware.Scroll.price)
fun nameAt(stall: Stall) = when (stall.ware) { Ware.Potion -> "potion"; Ware.Elixir -> "elixir"; Ware.Scroll -> "scroll" }

sealed class Mode {
  var wave = 1

  object Siege : Mode()

  // Its rule for nulls leaves all of its reading to Jackson.
  sealed class Timed : Mode() {
    @com.fasterxml.jackson.annotation.JsonSetter(nulls = com.fasterxml.jackson.annotation.Nulls.SKIP)
    var left = 1
  }

  object Raid : Timed()
}

data class Arena(val mode: Mode)

fun arena() = Arena(Mode.Siege)
fun waves() = listOf(Mode.Siege.wave, Mode.Raid.wave, Mode.Raid.left)
