# From the repository's root:
#   docker build -f deploy/Dockerfile --target server -t leasehold-server:0.13.0 .
#   docker build -f deploy/Dockerfile --target game-service -t game-service:1 .

FROM maven:3.9-eclipse-temurin-17 AS build
WORKDIR /src
COPY . .
RUN mvn -B -q -Dquick -Parchive -DskipTests -pl leasehold-server,leasehold-spring -am install \
 && mvn -B -q -DskipTests -f examples/game-service package \
 && mkdir /server \
 && tar -xzf leasehold-server/target/leasehold-server-*.tar.gz -C /server --strip-components=1

FROM eclipse-temurin:25-jre AS runtime
# A system property would not do: the JDK's own security properties outrank it.
COPY deploy/dns.security /etc/dns.security
ENV JDK_JAVA_OPTIONS="-Djava.security.properties=/etc/dns.security"
USER 10001:10001

FROM runtime AS game-service
COPY --from=build /src/examples/game-service/target/game-service.jar /opt/game-service.jar
EXPOSE 8080 7600
# Under 2 GiB the JVM would choose the serial collector, and with no CPU limit it would start
# compilers and collectors for all of the node's cores. Raise the count with the pod's CPU request.
ENTRYPOINT ["java", "-XX:MaxRAMPercentage=60", "-XX:+UseG1GC", "-XX:ActiveProcessorCount=2", "-jar", "/opt/game-service.jar"]

FROM runtime AS server
COPY --from=build /server /opt/leasehold
ENV PATH="/opt/leasehold/bin:$PATH"
EXPOSE 7400-7409 9400
ENTRYPOINT ["leasehold"]
