package dev.leasehold.internal.version;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Map;

/**
 * JSON as the trees that migrations change. Jackson's own reader either rounds long decimals or
 * drops the sign of -0.0, and a migration must keep both.
 */
final class JsonTrees {
  private static final ObjectMapper WRITER = new ObjectMapper(JsonCodec.FACTORY.copy());

  private JsonTrees() {}

  static JsonNode read(byte[] json) {
    try (JsonParser in = JsonCodec.FACTORY.createParser(json)) {
      JsonNode tree = in.nextToken() == null ? null : read(in);
      if (tree == null || in.nextToken() != null) {
        throw new JsonParseException(in, "It must be one value");
      }
      return tree;
    } catch (IOException e) {
      throw new CodecException("The bytes are not JSON: " + e.getMessage(), e);
    }
  }

  private static JsonNode read(JsonParser in) throws IOException {
    return switch (in.currentToken()) {
      case START_OBJECT -> readObject(in);
      case START_ARRAY -> readArray(in);
      case VALUE_STRING -> TextNode.valueOf(in.getText());
      case VALUE_NUMBER_INT ->
          switch (in.getNumberType()) {
            case INT -> IntNode.valueOf(in.getIntValue());
            case LONG -> LongNode.valueOf(in.getLongValue());
            default -> BigIntegerNode.valueOf(in.getBigIntegerValue());
          };
      case VALUE_NUMBER_FLOAT -> decimal(in.getText());
      case VALUE_TRUE, VALUE_FALSE -> BooleanNode.valueOf(in.getBooleanValue());
      default -> NullNode.getInstance();
    };
  }

  private static JsonNode decimal(String text) {
    BigDecimal exact = new BigDecimal(text);
    return exact.signum() == 0 && text.startsWith("-")
        ? DoubleNode.valueOf(-0.0)
        : new SpelledNumber(exact, text);
  }

  /** The number alone would write the double 1.2345678E7 as an integer. */
  private static final class SpelledNumber extends DecimalNode {
    private static final long serialVersionUID = 1;
    private final String text;

    SpelledNumber(BigDecimal number, String text) {
      super(number);
      this.text = text;
    }
  }

  private static JsonNode readObject(JsonParser in) throws IOException {
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    while (in.nextToken() != JsonToken.END_OBJECT) {
      String name = in.currentName();
      in.nextToken();
      if (object.replace(name, read(in)) != null) {
        throw new JsonParseException(in, "An object has the name '" + name + "' twice");
      }
    }
    return object;
  }

  private static JsonNode readArray(JsonParser in) throws IOException {
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    while (in.nextToken() != JsonToken.END_ARRAY) {
      array.add(read(in));
    }
    return array;
  }

  static byte[] write(JsonNode tree) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = WRITER.createGenerator(bytes)) {
      write(tree, out, WRITER.getSerializerProviderInstance());
    } catch (IOException e) {
      throw new CodecException("The JSON cannot be written: " + e.getMessage(), e);
    }
    return bytes.toByteArray();
  }

  private static void write(JsonNode tree, JsonGenerator out, SerializerProvider leaves)
      throws IOException {
    if (tree instanceof SpelledNumber number) {
      out.writeNumber(number.text);
    } else if (tree.isObject()) {
      out.writeStartObject();
      for (Map.Entry<String, JsonNode> field : tree.properties()) {
        out.writeFieldName(field.getKey());
        write(field.getValue(), out, leaves);
      }
      out.writeEndObject();
    } else if (tree.isArray()) {
      out.writeStartArray();
      for (JsonNode element : tree) {
        write(element, out, leaves);
      }
      out.writeEndArray();
    } else {
      tree.serialize(out, leaves);
    }
  }
}
